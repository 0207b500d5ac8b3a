# Changing an analyzer while earlier releases can serve it

**Problem.** Two analyzers were wrong: the standard tokenizer divided words at combining marks (BUG-2222), and the built-in ones compared stop words with stems (BUG-2221).
A stored field must keep its terms, and 0.6.0 and 0.7.0 can serve any new field after a rollback. 0.7.0 stored another order of filters, so 0.6.0 refused the repeated creation of each english collection.

**Decision.** The schema has the analyzer that 0.6.0 computes. The attribute `milvus.analyzer.FIELD`, which earlier releases keep and ignore, marks a new field. Proxies and query nodes revise its analyzer in memory.

The proxy analyzes the query, and the node the rows, so each pair of releases must agree:

| Proxy | Query node | Matches | How |
| --- | --- | --- | --- |
| Current | Current | Whole words | The node ignores the terms after the query's separator. |
| Current | Earlier | Fragments | Those terms are the fragments. No row has the separator or a word with a mark. |
| Earlier | Current | Fragments | A query without the separator also reads the fragments, which the index lists under a prefix. |

A stop word that only the revised order removes counts as its own fragment, so a mixed pair has the matches of the earlier release.
The first version omitted that, on the wrong guess that each side only removes what one release removes alone: the two sides removed different words ([BUG-3201](../bugs/bug-3201-mixed-releases-remove-both-stop-words.md)).

| Option | Why not |
| --- | --- |
| A new tokenizer in the schema | 0.6.0 refuses the whole collection. |
| A feature that all nodes must have | A rollback can begin at any time, so the node needs the fragments anyway. A request that was parsed just before it would find no replica. |
| A second index for a segment with a mark | One decomposed accent would double the index of an English segment. |
| That index, built at its first use | Every search of the field would wait for the build, on all nodes at once, during a rollback. |
| Unicode normalization too | It would change words without a mark, and the terms would depend on the version of the tables. |

None of these was built. An earlier review took the second index for necessary, and gave up.

**Cost.** A word with a mark has postings for itself and for its fragments; other words have no more. The time to index is in [BUG-2222](../bugs/bug-2222-tokenizer-divides-at-marks.md).
A query has one more term, and a delete by filter is parsed twice, because its resend must have the hash that an earlier proxy computes. A [second hash](../bugs/bug-3200-different-deletes-share-identity.md) distinguishes the revised terms.

While releases are mixed, replicas can differ in their matches, and BM25 scores are approximate: lengths count words on one node and fragments on another.
After a rollback to 0.7.0, a field of this release has 0.6.0's order of stop words. No stored form suits both: 0.6.0 accepts only its own.
