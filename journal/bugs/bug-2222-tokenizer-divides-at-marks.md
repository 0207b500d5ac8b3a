# BUG-2222: the standard tokenizer divides words at combining marks

**Finder.** An independent tester (a model), from public reports about keyword search.

**Symptom.** The Thai word for "wood" matches the one for "not", and a decomposed "résumé" matches "re".

**Cause.** `findTokenEnd` continues a token over letters, numbers and `Other_Alphabetic`, but not over `unicode.Mark`.

**Open.** The change itself is one line. It must apply only to new fields, so a field must record it, and no record is safe while 0.6.0 can run on the cluster. A rollback to 0.6.0 stays possible throughout generation 3,
so waiting until every node has the change does not help. These options were examined by reading, and not built:

| Record | After or during a rollback |
| --- | --- |
| A new `Tokenizer` value, or a field of `Analyzer` | `feature.CheckKnown` makes 0.6.0 refuse the whole collection. That would hit each new collection with the default analyzer. |
| A combination of the existing filters | None of them joins tokens. |
| A mark that 0.6.0 ignores | The proxy analyzes the query, and the node the rows. Two releases then disagree, and a search or a delete by `TEXT_MATCH` misses rows that 0.6.0 alone finds. |
| That mark, and a feature that selects the tokenizer of each request | Right for `TEXT_MATCH`, which scans. BM25 needs both term indexes on each new node, which doubles their memory, or refuses the searches of 0.6.0's proxies. |

So the fix belongs to the next generation, whose gate keeps 0.6.0 out. The manual names the limit, and the `whitespace` tokenizer avoids it.

**Test.** `TestKnownBugStandardTokenizerDividesWordsAtCombiningMarks` is an expected failure.
