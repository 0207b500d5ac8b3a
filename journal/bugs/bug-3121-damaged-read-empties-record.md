# BUG-3121: one damaged read was taken for an empty record

**Finder.** An independent tester (a model) of 0.6.0, as a lead from reading. A unit test confirmed it.

**Symptom.** One response with a changed byte emptied the list of log owners, and lowered a trim point to 1. `call-history`, `name-history` and `auto-id` used the same code.

**Cause.** A record that fails its checksum is replaced under the ETag of that read, which is the ETag of the intact object.

**Fix.** Every read of a record repeats after invalid bytes. Only two equal responses show a corrupt object, and four different ones are an error that replaces nothing.

**Tests.** `TestDamagedResponsesAreNotTakenForAnEmptyRecord`, `TestDamagedResponseDoesNotLowerATrimPoint`.

**Cost.** One more GET of a corrupt record.
