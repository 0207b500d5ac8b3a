# BUG-817: `!=` matched equal arrays of objects

**Finder.** An independent tester (a model) of the core, with a model of the filters.

**Symptom.** Two dynamic keys both held `[{"sku": 5}]` in 90 of 100 rows. A delete by `ordered != shipped` removed all 100. a3fa6a5 does the same.

**Cause.** `equalValues` called every object unequal. A comparison of two objects is unknown, but inside arrays that result was definite.
Arrays nested over 128 levels deep were also unequal to themselves.

**Fix.** Objects inside arrays are compared by their members. Deeper values are compared as text, which keeps the bound on the recursion.

**Test.** `TestArraysCompareTheirObjectsByMembers`.

**Cost.** Two maps for each pair of compared objects. Other comparisons do no more work.
