# BUG-2416: backups never ended on a slow link

**Finder.** An independent tester (a model) of the backups.

**Symptom.** At 2 MiB/s, `restore` had copied none of 16 files after 300 s.

**Cause.** Each of 16 transfers was abandoned below 512 KiB/s, and all began again.

**Fix.** The backup commands' connections time out only after a minute without a byte. Nodes keep their deadlines.

**Test.** `TestIdleTimeoutEndsOnlyATransferWithoutProgress`.

**Cost.** A stalled GET or PUT of a backup is repeated after 60 s, not 10 s.
