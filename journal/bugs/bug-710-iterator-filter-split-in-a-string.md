# BUG-710: an iterator's filter is split within a string

**Finder:** an independent tester (a model) of the connectors. No release has this bug.

**Symptom.** `Collection.search_iterator` failed with "invalid filter" if a key at the end of a page contained ` and id not in [`.

**Cause.** `encloseRowFilter` looked for the SDK's list of returned keys also within string literals.

**Fix.** It masks the literals first.

**Test:** `TestRowFilterIsNotSplitWithinAStringLiteral`.

**Cost.** One more pass over the filter of a later page.
