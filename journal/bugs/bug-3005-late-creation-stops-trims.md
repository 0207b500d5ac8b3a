# BUG-3005: a deposed leader's late creation stopped the trims of a log

**Finder.** An independent tester (a model) of the core.

**Symptom.** An intact bucket had a blocking damage, and its log grew without a bound.

**Cause.** The creation's record and manifest arrived after the next leader had trimmed. Their flush sequence was then below the trim point, as in a manifest that was rolled back, and the purge of an interrupted creation waited for a flush that the damage prevented.

**Fix.** If the creation mark proves that the collection was never acknowledged and has only its first files, the sweep raises its flush sequences to the trim points. It accepts the marks of the last 16 epochs. The purge still needs the previous epoch, so an older one stays among the dropped collections.

**Tests.** `TestObjectsOfACreationThatArriveAfterATrimAreNoDamage`.
