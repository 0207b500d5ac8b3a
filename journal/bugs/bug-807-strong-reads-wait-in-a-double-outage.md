# BUG-807: Strong reads waited 10 s while the bucket and etcd hung (no defect)

**Finder.** An independent tester (a model) of the core.

**Symptom.** The manual said that Strong reads "fail within 1 s, others after 4 s". Each Strong read returned its error after 10 s.

**Cause.** The two figures are the lease and the staleness bound, which count from the start of the outage. The proxy retries a read for the documented 10 s, as a3fa6a5 does.
A limit of 1 s would fail the reads in each takeover.

**Fix.** The manual now says from when the figures count. The code is unchanged.
