# BUG-2222: the standard tokenizer divided words at combining marks

**Finder.** An independent tester (a model), from public reports about keyword search.

**Symptom.** The Thai word for "wood" matched the one for "not", and a decomposed "résumé" matched "re".

**Cause.** `findTokenEnd` continued a token over letters, numbers and `Other_Alphabetic`, but not over the other marks.

**Fix.** In a new field, combining marks and the two zero-width joiners continue a word. Variation selectors and enclosing marks do not, since they make an emoji of a digit.
Stored fields keep their terms. [Revised analyzers](../search/revised-analyzers.md) has the design, which a rollback to 0.6.0 survives.

**Tests.** `TestKeywordSearchKeepsWordsWithCombiningMarks` fails without the fix. `TestQueryFindsTheRowsOfTheEarlierOfItsProxyAndItsNode` covers each pair of releases,
and `TestRevisedAnalyzerLosesNoMatchBesideAPreviousRelease` does so with their binaries.

**Cost.** These are three runs of `BuildIndex` with the english analyzer on a busy machine, for 50,000 synthetic texts of 20 words with Zipf frequencies.

| Texts | Before | After | First version, which tested each character of each row |
| --- | --- | --- | --- |
| ASCII | 84 to 103 ms, 7.5 MB | 78 to 124 ms, 7.5 MB | 136 to 157 ms |
| Devanagari, with a virama in one syllable of 8 | 390 to 395 ms, 8.5 MB | 645 to 711 ms, 11.2 MB | 1,214 to 1,376 ms |

**Remains.** No analyzer normalizes Unicode, folds the final sigma, or divides at U+00A0 in `whitespace`. Each is as documented.
