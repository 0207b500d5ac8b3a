# BUG-2818: JSON numbers that differ after 16 digits are equal

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** A filter or a delete for `0.12345678901234567891` also selects `0.12345678901234567892`.

**Cause.** A filter reads each JSON number that is no 64-bit integer as a double. Its constants travel as doubles too.

**First attempt.** b4964319 compared every number of over 17 digits exactly, and was undone before any release. An independent tester (a model) of the fix found two bugs within 10 minutes, each worse than this one:

- Java 17 prints many doubles from 1e17 on with 18 digits. Such a stored value no longer equalled the same double as a template: 8 of 40 rows matched. The design had assumed that no program prints more than 17.
- An earlier proxy sends a long constant rounded, and the node compared that with the stored digits. In a rolling restart, a delete by `amount != 1234.567890123456789012` removed the row that it excludes.

**Fix, in part.** The texts decide only a tie between a literal and a stored number that both have over 17 digits. A template and the constant of an earlier proxy have no text, so both bugs are absent.
The condition carries the literal's text where earlier query nodes ignore it. It compiles to its rounded form, which the indexes narrow, and to a test of the ties. Values and indexes are as in 0.7.0.

Two kinds of stored number do not count as long, because they are forms of a double: a 64-bit integer, and an integer whose further digits are zeros, as JavaScript and Go print one.
A delete keeps the content hash of its rounded form, and has the texts in the hash of [BUG-3200](bug-3200-different-deletes-share-identity.md).

**Cost.** A condition with a long literal parses each candidate row, also where an index alone would decide. A negated `==` or `in` with one uses no index.
Two programs that print one double with different numbers of digits, both over 17, no longer find each other's values by a literal.

**Open.** A number of at most 17 digits still equals each number with its nearest double. These were examined by reading:

| Option | Why not |
| --- | --- |
| Compare the decimal text whenever the doubles tie | A writer that prints 17 digits stores 0.1 as `0.10000000000000001`, which `== 0.1` would no longer select. |
| Refuse such a constant | `== 0.1` would still select `0.10000000000000000001`. It also refuses programs whose values differ in earlier digits. |

No rule decides the rest. A program that prints the double 0.1 with 17 digits, and one that stores the decimal `0.10000000000000001`, send the same bytes. `== 0.1` must select the first row and not the second.
A refusal of each such tie would fail the first program, which is the usual one.

**Tests.** `TestOnlyTwoLongNumbersAreComparedByTheirTexts` compares 1,000 seeded filters with a model, with and without indexes. `TestRoundedFilterIsThatOfTheNearestDoubles` and `TestLongNumberIsRoundedBesideAPreviousRelease` cover earlier releases.
`TestKnownBugJSONNumbersOf17DigitsWithOneNearestDoubleAreEqual` is an expected failure.
