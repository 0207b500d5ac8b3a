# BUG-617: Python's hexadecimal escapes match no row

**Finder:** an independent tester (a model) of the clients.

**Symptom.** LangChain could not delete a key with a no-break space, which Python writes as `\xa0`.

**Cause.** The lexer read the escape as one byte, as C does.

**Fix.** If the bytes do not form UTF-8, and so equal no stored string, the escapes are code points, [except](bug-642-byte-escape-in-a-range.md) in an ordering or a pattern.

**Test:** `TestBackslashesAndByteEscapesMatchTheirOwnRows`. The parser's test of invalid UTF-8 in a list now uses a raw byte. No attempt failed, and nothing remains. The cost was not measured.
