# BUG-3800: a paused replica stalls search iterators

**Finder.** An independent tester (a model) of the iterators' fixes. 0.8.0 has it too.

**Symptom.** In a pause of 3 s, pages took up to 3 s, and plain searches at most 0.11 s.

**Cause.** `shouldHedge` repeats no page while its node is routed, because the other replica can lack the view, and its answer would expire the iterator.

**Not fixed, and not attempted.** A first page could be repeated under another ID. A later one needs the knowledge that the other replica has its copy.

**Test.** The expected failure `paused_replica_stalls_search_iterator`.
