# BUG-2832: five documented limits of access control

**Finder.** A review (by a model) of the known limits.

**Fixed: a user could take a collection by its name.** A grant belongs to a name, so a user with `RenameCollection` could rename any collection to a name, or into a database, on which it had `Query`, and read it.
A rename is now refused if its user would gain a privilege on the collection, unless it may grant privileges. `test_user_cannot_rename_a_collection_into_its_grant` fails on 0.7.0, and `TestRenameGivesItsCallerNoPrivilege` has the exemptions.
Each rename by a user costs one more read of the users. A program that fills a collection and renames it now needs its privileges on both names.

**Open.** The rest is as documented, and each remedy is a new setting or refuses valid calls. None of them was built.

| Limit | Remedy that was considered | Why it was not built |
| --- | --- | --- |
| The node token grants operator calls on the internal port | The proxy forwards the operator's token, and the leader checks it | Only proxies have operator tokens, so coordinators would need a new setting, and earlier proxies forward none. It would also protect nothing: every holder of the node token has the bucket's key, and so controls the cluster. |
| A grant passes to a later collection of its name | Drop the grants with the collection | The manual promises the opposite, and programs grant first and create later, or recreate a collection. Rebuilding a collection for its users, and reusing its name for others, are the same two calls, so only a property that opts in could separate them. |
| `partitionkey.isolation` restricts neither queries nor deletes | Refuse those without the key | Valid calls, such as `count(*)`, an export or a delete by ID, would fail. The caller chooses the key's value, so it would still be no access control. |
| Backups, with their password hashes, are not encrypted | Request server-side encryption | A store without a key service refuses that header, and it would override a bucket's default key. Encryption by the client needs a key, which is a new setting. A local backup's files already have the mode 0600, and its directories 0700. |
| Deleted rows stay in snapshots, backups and `quarantine/` | Remove them there too | Those copies exist to return rows after a mistaken delete or a repair. |

**Test.** `grant_passes_to_later_collection` in `test/knownbugs` is an expected failure.
