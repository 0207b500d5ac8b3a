# BUG-706: a keyed REST resend applied again if its alias had moved to another schema

**Finder.** An independent tester (a model) of applications.

**Symptom.** A keyed upsert went through an alias. The alias moved to a collection in which a dynamic key was a field, or Int32 was Int64. The resend restored a row that had been deleted there.

**Cause.** REST decoded the rows only for the current schema. The lookup of [BUG-124](bug-124-late-and-repeated-writes.md) found those columns invalid for the former target, and took that for "not found".

**Fix.** REST decodes the rows again for each former target.

**Test.** `TestKeyedRESTResendIsFoundInAFormerTargetWithAnotherSchema`.

**Cost.** One more decoding of a keyed REST write for each former target; not measured.

**An SDK** that reloads its schema before a repetition sends other columns too; see [BUG-124](bug-124-late-and-repeated-writes.md#purged-targets-and-rebuilt-rows).
