# A database is a prefix of names

**Problem.** Clients that select a database, as LangChain and multi-tenant applications do, were refused.

**Decision.** The directory lists a collection of database `shop` as `shop.items`, and has a map of the databases. A transport qualifies the names of a request once, before any handler.
Aliases, the name history, the owners' name check, resend detection, drops, snapshots and backups then work unchanged, and a rename moves a collection between databases.

| Rejected, not built | Reason |
| --- | --- |
| An attribute of the collection | Equal names would collide in the directory. |
| Qualifying within the backend | Handlers compare the request's name with the collection's, so each would need both forms. |
| A directory for each database | A rename would need two swaps, and every reader of names a list of objects. |

What the simple design missed:

- An operator of an earlier release could restore a snapshot to a name with a period. So a prefix counts only if that database exists, and its creation is refused while such a name does.
- A restore names its collection without the editor's slot. The existence of the database, and its emptiness at a drop, are therefore checked within the swap.
- The hash that identifies a catalog call covered only the request, and most SDKs send the database as metadata. Equal calls in two databases would have looked like a resend.
- The cache of search templates is keyed by the encoded request, so the metadata's database is prepended to it as a field.
- `All` on a tenant's database must not include `ManageOwnership`. Privileges of the cluster come only from grants on `*` or `default`.
- 5ea03d12 cannot revoke a grant that has an unknown field. So until generation 3 is finalized, a grant on `*` is stored as one on `default`.

## Version 2 of catalog records

The gate excludes an earlier server, but neither one that was paused after its check nor an earlier `seguectl`. Both would keep an unknown field and ignore its meaning.
A record therefore has envelope version 2 exactly while its content uses generation 3. Deriving that in the encoder needs no state, and covers snapshots, shadows, the name history and backups.
Version 2 for every record after the commit was rejected: it needs the gate in each writer.

The search for unconverted files compared every object's version with the generation's, and reported these records as old. The first `verify` on generation 3 found that.

A leader of an earlier release refuses a new field type without naming a remedy, so the proxy checks the gate before it calls the leader.

## Generation 3 must be named

`finalize` first selected the highest generation of any node. An operator who repeated the steps of 5ea03d12 would have lost the downgrade without asking for it, which a review found.
Without `--to`, a finalization now stops at generation 2.
