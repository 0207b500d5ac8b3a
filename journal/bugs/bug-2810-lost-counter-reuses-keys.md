# BUG-2810: automatic keys were reused after the loss of their counter

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** After the loss of `auto-id`, a proxy whose clock was behind allocated used keys.

**Cause.** Only the wall clock bounded the new counter.

**Fix.** A range is used only after `shadows/auto-id` has its end, and starts above both. The shadow is compared by value, because the revisions of a lost counter start again, also under 0.6.0.

**Tests.** `TestLostCounterOfAutomaticKeysContinuesFromItsShadow`.

**Cost.** One GET and one PUT for each block of keys.
