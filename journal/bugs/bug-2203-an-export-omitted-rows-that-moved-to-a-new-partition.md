# BUG-2203: an export omitted rows that moved to a new partition

**Finder.** An independent tester (a model).

**Symptom.** An export succeeded with 199,000 of 200,000 rows.

**Cause.** It listed the partitions once, and each page named only those.

**Fix.** It lists them after each read, and repeats the read if they differ. A collection without named partitions needs only `DescribeCollection` for that, and so no further privilege.

**Test.** `TestExportHasTheRowsThatMoveIntoANewPartition`.

**Cost.** One or two calls per read. A partition that is created and dropped within one read is not seen.
