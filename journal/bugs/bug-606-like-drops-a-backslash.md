# BUG-606: a like pattern drops a backslash

**Finder:** an independent tester (a model) of the clients.

**Symptom.** A delete with `path like "docs\\old%"` removed `docsold.txt`, and kept `docs\old\a.txt`.

**Cause.** The matcher took a backslash before any character for an escape.

**Fix.** The parser doubles a backslash that precedes neither `%`, `_` nor another backslash, so released query nodes match it too. `"docs\\%"` still means a literal percent sign,
because that is how a JSON encoder writes `\%`; the manual now says so.

**Test:** `TestBackslashesAndByteEscapesMatchTheirOwnRows`.

**Cost.** A pattern that escapes an ordinary character, which the manual never allowed, changes its meaning. No attempt failed.
