# BUG-3015: REST could not write a sparse field that was declared with `dim`

**Finder.** An independent tester (a model) of the clients.

**Symptom.** Every REST insert into such a collection was refused.

**Cause.** The description keeps a `dim` without effect, and REST's row decoder took each field with that parameter for a dense vector.

**Fix.** The decoder reads `dim` only for the dense types. No other code reads the parameter without the type.

**Test.** `TestOnlyADenseVectorFieldHasADimension`. It tests the new function, so only the finder's script was seen to fail before the fix.

**Cost.** None.
