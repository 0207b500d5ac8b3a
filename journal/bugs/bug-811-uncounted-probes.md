# BUG-811: the probes of batched searches exhausted a proxy's memory

**Finder.** An independent tester (a model) of overload.

**Symptom.** 400 clients sent filtered searches of 1,000 query vectors, 0.5 MB each. The proxy ended under an `RLIMIT_DATA` of 3 GiB, as does one of a3fa6a5. With 150 clients, it refused searches of another collection.

**Cause.** A read built up to 16 MiB of probes, which no limit counted. A few such requests also filled the backlog of a query node's connection, which all collections share.

**Fix.** A read has about 128 KiB of probes at most, and its weight counts them. The query nodes of every release rank the other vectors, in the collection's own queue.

**Insufficient attempt.** With 512 KiB, the proxy reached 1,930 and 2,224 MiB.

**Result.** In three runs with 400 clients, the proxy reached 765 to 1,748 MiB, and no search of the other collection failed. With exact searches, which have no probes, it reached 950 MiB.
The requests can still fill the backlog for a moment: it refused up to 3 of about 5,000 batches per run.

**Test.** `TestWeightOfABatchCoversItsVectorsAndProbes`.

**Cost.** Each query node of a read ranks the centroids for most vectors of a large batch. That was not timed. A search of more than four vectors counts as two reads.
