# BUG-2107: a grant or a revocation by an alias succeeded without an effect

**Finder.** An independent tester (a model) of the release 0.6.0.

**Symptom.** After both calls, the revoked user still queried through the alias, and the granted one got status 403.

**Cause.** A call is checked against the collection's own name, but a grant was stored with the name that it had.

**Fix.** A grant on an alias is refused. So is a revocation by an alias that removes nothing while the role has the privilege on its collection. Both errors name the collection.
Resolving the alias instead would store a grant that stays behind when the alias moves.

**Test.** `TestGrantAndRevocationByAnAliasAreRefused`.

**Cost.** A script that grants on an alias now fails. A name that becomes an alias after its grant still has a grant without an effect.
