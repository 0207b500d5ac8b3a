# BUG-2809: a Go write could store null in an added field after `UseDatabase` or a restore

**Finder.** A review (by a model) of the documented limits.

**Symptom.** By reading: the identifier's directory revision was newer than the schema with which a request was built ([BUG-119](bug-119-cached-schemas.md)).

**Cause.** `UseDatabase` calls `Connect` again. A restored bucket repeats revisions.

**Fix.** A `Connect` with an identifier inherits its revision. The identifier also has up to 16 bits of a hash of the new object `bucket-names/~origin`, which the procedure for a restore deletes; with another hash, it has no revision. A leading zero in the revision marks the new form, which 0.6.0 reads as before. Its own identifiers stay valid.

**Failed attempt.** The hash first covered the ID of etcd, which needs no new object. An independent tester (a model) showed that a mere replacement of etcd then refused the omissions of every running client.

**Test.** `TestBucketOriginChangesOnlyAfterItsDeletion` and `TestRevisionOfAGoClientRisesNeitherByUseDatabaseNorByARestore`. Neither case was reproduced with the SDK.

**Cost.** After `UseDatabase`, or after a move of the bucket, an intended omission of an added field can need a new client. A restore goes unnoticed once in 65,536, or once in 128 after a repair of the directory.
