# BUG-2205: a late partial upsert restored the rows of a dropped partition

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** A strong count showed 59 rows after the drop, and then 100, with values that only the dropped rows had.

**Cause.** The exemption of BUG-2003 logged whole rows that were merged before the drop. A drop is no write of their keys, so their token stayed valid.

**Fix.** A part that follows a read takes a new token and reads again under the new epoch. See [the design](../log/writes-across-schema-changes.md).

**Test.** `TestPartThatFollowsAReadIsNotLoggedUnderALaterEpochThanThatRead`.

**Cost.** One more read for such a write.
