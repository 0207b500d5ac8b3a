# BUG-2221: the english analyzer ignores most declared stop words

**Finder.** An independent tester (a model) of the clients.

**Symptom.** "shoes", "shipping" and "company" still matched, and "willing" matched nothing.

**Cause.** The stop filter followed the stemmer, and its words kept their letter case.

**Fix.** A new field has the stop filter first, with its words in lower case. That uses only filters which 0.6.0 knows, so every release computes the same terms. Stored fields keep their analyzer. The new order applies once every proxy has the feature `stop_word_order`, and a repeated creation or addition accepts both orders.

**Test.** `TestOnlyNewFieldsHaveRevisedAnalyzers`.

**Cost.** After a rollback, 0.6.0 takes a repeated creation of such a field for another schema, and refuses it. A list of stems no longer works in a new field.

**That refusal was a regression.** A new field now has 0.6.0's form again, and an attribute selects the new order: see [revised analyzers](../search/revised-analyzers.md).
`TestRevisedAnalyzerLosesNoMatchBesideAPreviousRelease` repeats the creation on the released binaries. A field that 0.7.0 has stored stays as it is, so 0.6.0 still refuses its creation.
