# BUG-122: the Node SDK truncates a template list

**Finder:** an independent tester (a model) of earlier leads.

**Symptom.** A delete with `price in {prices}` and `[5, 19.99]` removed the row with 19.

**Cause.** The SDK types a list by its first element. The captured queries for `[5, 19.99]` and `[5, 19]` are the same 45 bytes: `long_data { data: 5 data: 19 }`.

**Fix.** A delete from Node is refused if it compares a template list of integers with anything but an integer. The error says to write the list in the filter.
Unescaped string keys are [BUG-624](bug-624-unescaped-string-keys.md).

**Test:** `TestNodeDeleteWithAListThatMayBeTruncatedIsRefused`.

**Cost.** Correct deletes of that form are refused too.

**Remaining.** Reads are answered for the truncated list (`TestKnownBugNodeQueryWithATruncatedListIsRefused`), and so is a delete that compares it with an integer field. The server cannot tell them
from correct requests, and refusing them all would break every Node filter on a list of IDs.
