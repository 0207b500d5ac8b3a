# BUG-3003: `load_partitions` hid the other partitions of a new collection

**Finder.** An independent tester (a model) of the clients.

**Symptom.** A count went from 200 to 100.

**Cause.** A new collection answers reads, but `LoadPartitions` took it for released, because no load had been requested.

**Fix.** A load releases no partition, unless the collection was released.

**Tests.** `TestLoadOfAPartitionReleasesNoOtherOneOfANewCollection`.

**Cost.** A program that relies on that restriction must call `release_collection` first.
