# BUG-216: The operator's tools reported no damage where there was some

**Finder:** an independent tester (a model) of the operator tools.

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| `repair --yes` printed "no object is damaged" beside a corrupt segment. | Checksums were skipped after any repair. `seguectl` now verifies them afterwards. | `TestRepairVerifiesTheBucketBeforeItReportsNoDamage` |
| `check` passed a cluster record that was rolled back within an epoch. | It now compares the record with its shadow and with the versions of the log records, and warns of corrupt shadows. | `TestCheckBucketComparesTheClusterRecordWithItsShadow`, `TestCheckBucketComparesTheGateWithTheLog`, `TestCheckBucketWarnsOfACorruptShadow` |
| `inspect` accepted a Parquet segment with 4,000 zeroed bytes. | It read only the footer. It now verifies the file's checksum. | `TestDescribeObjectRefusesEveryChangedByteOfAParquetSegment` |
| A restore failed on a corrupt file, and `status` did not list it. | The task's error now requests an audit of the collection that it names. | `TestFailedRestoreRequestsTheUploadOfAFileThatNoReplicaUses` |

**Cost.** A successful `repair --yes` reads the whole bucket before it exits. `check` reads each shadow once more. Not measured.

**Remains.** The tester also saw `check` fail for about 8 s after `repair` had passed a corrupt trim point. The next trim ends that without an operator; it was not changed.
