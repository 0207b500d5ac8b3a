# BUG-2832: five documented limits of access control

**Finder.** A review (by a model) of the known limits.

**State.** Open. Each is as documented, and each remedy is a new setting or breaks valid programs. No code has changed.

| Limit | Remedy that was considered | Why it was not built |
| --- | --- | --- |
| The node token grants operator calls on the internal port | The proxy forwards the operator's token, and the leader checks it | Only proxies have operator tokens, so coordinators would need a new setting, and earlier proxies forward none. It would also protect nothing: every holder of the node token has the bucket's key, and so controls the cluster. |
| A grant passes to a later collection of its name | Drop the grants with the collection | The manual promises the opposite, and programs grant first and create later, or recreate a collection. It would need a property that opts in. |
| `partitionkey.isolation` restricts neither queries nor deletes | Refuse those without the key | Valid calls, such as `count(*)`, an export or a delete by ID, would fail. The caller chooses the key's value, so it would still be no access control. |
| Backups, with their password hashes, are not encrypted | Request server-side encryption | A store without a key service refuses that header, and it would override a bucket's default key. Encryption by the client needs a key, which is a new setting. A local backup's files already have the mode 0600, and its directories 0700. |
| Deleted rows stay in snapshots, backups and `quarantine/` | Remove them there too | Those copies exist to return rows after a mistaken delete or a repair. |

**Test.** None fails: the manual states each limit, and no promise is broken.
