# BUG-222: two doubts about the results of writes

This file covers the bug's items about writes.

**Finder.** An independent tester (a model) of the journal.

**A delete by filter counted a row that it kept.** The count included the rows that the proxy had omitted. Since the fix of [BUG-101](bug-101-omitted-rows.md), it reads again and
counts what it logs. `TestDeleteAfterAReadKeepsARowThatWasReplacedSince` fails on a3fa6a5. It has no cost of its own.

**A refused write is accepted in part.** Not reproduced. `TestWriteIsRetryableOnlyIfNoLogCanHaveAcceptedAnyPart` lets one log accept its part while another refuses, and the client
gets an unknown outcome, not a refusal. The manual's sentence omitted that, and now states it.
