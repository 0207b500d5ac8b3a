# BUG-601: a search misses a stored vector among copies of an almost equal one

**Finder.** The developers' own property tests.

**Symptom.** With 200 copies of a vector and one row that differs from them by 0.2%, a search for that row did not return it. Rows whose estimates overflow float32,
such as those of scale 10^19 under the inner product, were lost too.

**Cause.** Ties are ordered by key, so a search near many copies must look at each. To save the vector loads, it skipped a row that had the code bound of the worst hit
and would lose the tie. But a code has one bit per dimension, so a slightly different row has the same bound. All overflowed estimates also have one bound.

**Fix.** A row is skipped only if the worst hit is already as near as the query is to itself, so that no row can be nearer. The inner product has no such limit, and never skips.

**Failed attempt.** An earlier, unreleased fix read the copies only for a query close to them, and always skipped under the inner product. That leaves the bug for
unit vectors under the inner product, so the rule above replaces it.

**Other finds of the same tests.** We know no client request that causes either.

- Received probes that repeated a list counted as distinct lists, so a search could end with too few hits. The node now ignores such probes and ranks the lists itself.
- `measureConcentration` asked a filter for the masks of rows beyond `Source.RowCount`.

**Tests.** In `internal/search/ivf/property_test.go`, `TestRowThatDiffersSlightlyFromManyCopiesIsFound` (all three metrics), `TestOverflowedEstimatesLoseNoHit` and
`TestRandomSearchesReturnValidHits` fail without the fixes. The last also passed once with 150 seeds in place of 4.

**Cost.** A query whose results are among `n` copies reads all `n` vectors, unless it equals them under L2 or the cosine. The time was not measured.
