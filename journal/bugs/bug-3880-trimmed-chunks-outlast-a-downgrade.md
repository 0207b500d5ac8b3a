# BUG-3880: `verify --downgrade` finds new-format chunks after a downgrade if listings lag

**Finder.** A developer (a model), in a run of `verify --secure --downgrade --seed 9302 --duration 30s`.

**Symptom.** `rollback-boundary: 4 objects have a new format after the downgrade, such as logs/0/...`. Listings lagged by 10 s when the downgrade finished. The run then restarted on generation 1, and its history had no other violation.

**Reproduction.** `verify --downgrade --faults listing --duration 10s --seed 9303` failed with 30 objects, and with 25 on the binaries and the checker of 0.8.0. Seed 9304 failed with 162, and seed 9302 passed on both. CI does not run `--downgrade`.

**Cause, by reading.** A downgrade ends when each log's trim point is above its last new-format record and the trim has returned. The trim deletes the chunks that its listing shows, and a scan 30 s later deletes the others. `checkNoNewFiles` runs before that scan.
Such chunks are below the trim point, so no reader counts them. The trim point at the time of the check was not recorded.

**State.** Open, with no attempt. `TestKnownBugTrimReturnsBeforeItDeletesChunksThatAListingOmits` shows the trim's part. Either the downgrade waits for that scan, or the checker ignores chunks below the trim point. The checker was not changed.
