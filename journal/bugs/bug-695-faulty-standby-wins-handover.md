# BUG-695: a faulty standby won a planned handover

**Finder.** A model, by reading. It was reproduced in the simulation only.

**Symptom.** With three coordinators, a standby that lacked the bucket or accepted no connection could succeed a drained leader.

**Cause.** The leader checked that some standby could lead, but every standby campaigned.

**Fix.** The leader tells a faulty standby to decline its next election, if another standby can lead. It declines only one, because the other may have failed too.

**Test.** `TestFaultyStandbyDeclinesAPlannedHandover`.

**Cost.** An election takes 1 s longer if the healthy standby fails together with the leader.
