# BUG-616: a dynamic key is not returned by name

**Finder:** an independent tester (a model) of the clients.

**Symptom.** A key with a trailing space was omitted, and `$meta["men's size (EU)"]` was refused.

**Cause.** The projection trimmed each name, and had its own decoding of quotes.

**Fix.** A padded name selects the key as it is written, beside the trimmed one. A quoted key is decoded by the filter's lexer.

**Test:** `TestProjectionKeepsEveryRequestedDynamicKey`. No attempt failed, and nothing remains. The cost was not measured.
