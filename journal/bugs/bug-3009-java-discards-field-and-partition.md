# BUG-3009: Java discards a misspelled field, and the partition of a get

**Finder.** An independent tester (a model) of the clients.

**Symptom.** An upsert with `Price` for `price` stored null. A `get` in an empty partition returned a row of another.

**Cause.** The SDK sends neither.

**State.** Open, and listed on the clients' page. The server gets a valid request, so no refusal can tell it apart.

**Test.** `java_discards_field_and_partition.py`, an expected failure.
