# BUG-3100: an added field left a running write half applied

**Finder.** An independent tester (a model) of the fixes.

**Symptom.** Under 8 writers, one write in every 5 to 10 added fields failed with an unknown outcome, without any fault. No release had this.

**Cause.** The first fix of BUG-2006 stopped a partly logged write if one of its dynamic keys had become a field.

**Fix.** The remaining parts are built for the current schema. None of 1,017 writes then failed beside 20 added fields. See [the design](../log/writes-across-schema-changes.md).

**Test.** Those of BUG-2006.

**Cost.** That of BUG-2006.
