# Changes, copies and readers of the record of users and roles

## Problem

[The record](users-and-roles.md) was one object that each proxy polled and changed by itself. Testers (models) showed that a removal was not final:

| Through | Bug |
| --- | --- |
| A change that was authorized by a cached record | BUG-2102, BUG-2103 |
| The resend of an earlier change | BUG-2104 |
| A corrupt response, or an outdated object | BUG-2017, BUG-2831 |
| A proxy that no longer read the object | BUG-2829, BUG-3160 |

## A change is decided in its swap

Each attempt of the swap checks the caller's password hash and privilege, and the recent calls, against the record that it replaces.

| Option | Result |
| --- | --- |
| Reload the record before authorizing | The revocation can still precede the swap. |
| Use the leader's history of calls | A revocation would fail without a leader, and under a leader of 0.6.0. |
| **Store each call in the record, in the swap of its effect** | Chosen. An entry proves that the effect was present, so an equal call that would change the record has been overtaken. That needs no mark, and so also covers a reversal through a proxy of 0.6.0, which keeps the unknown field. |

A call that changes nothing is stored too: the resend of a drop must not remove a later user. An entry ends with its delivery notice, or after 10 minutes.
The notice waits 100 ms, so that a script's next change removes the entry in its own swap. At most 2,048 entries are kept, outside the limit of 1 MiB, and a change
that does not grow the record is never refused for its size.

The hash of a catalog call is an unsalted SHA-256 of the request. For `create_user` that would put a fast hash of the password into the bucket and into backups.
So the hash omits passwords, and the entry has the bcrypt hash. Without that hash, another administrator's reset would look like the resend of the first.

REST calls get an entry as well, which was not planned. After a lost response of the store, the swap runs again, and must recognize its own result before it checks
the caller: a user's own password change has ended that caller's password.

## Copies

Each change stores `shadows/access` before it returns. A proxy uses the latest of the record, the shadow and its own copy, and writes that back.

| Option | Result |
| --- | --- |
| Report the damage, and let `repair` restore it | Until then, proxies of 0.6.0 and backups would use the outdated users, and the leader has no copy. |
| Restore with a higher revision, as for other records | A proxy with an older copy would win over one with a later copy. |
| **Restore the same bytes** | Chosen. Every proxy restores what it knows, so they converge on the latest version. |
| Replace a corrupt record from a proxy's memory | If the responses are corrupted in transit, that overwrites later changes. It is replaced only from an intact shadow. |

Not covered: both objects are rolled back and every proxy restarts. And proxies of 0.6.0 write no shadow. A newer proxy stores it within about 4 s, but while none runs, it ages.
If the record is lost in that time and stays absent, the next upgrade restores the old shadow. The first version also restored it over users that were created again (BUG-3162).

## A proxy without the bucket

| Option | Result |
| --- | --- |
| Refuse users after some time without a load | An outage of the bucket would end their searches, which tokens keep. |
| Send the revision with the routing | The leader would poll the record for everybody, and a proxy that is behind could only refuse. |
| **Ask other nodes to read it** | Chosen. A load asks the leader, one log node and one query node after 500 ms. A user's call has its effect through such nodes. |

The proxy keeps its copy if none of them can read the bucket, or all run 0.6.0. That state equals an outage of the bucket, in which no revocation can be stored.

## Cost

Two alternated runs on a busy host, with the emulated store and pymilvus over TLS:

| | 0.6.0 | Now |
| --- | --- | --- |
| 100 `create_role` calls in sequence | 0.88 s, 1.08 s | 1.23 s, 1.26 s |
| 320 changes from 32 threads through two proxies | 1.89 s, 2.48 s | 1.83 s, 2.63 s |

A change takes two GETs and two PUTs, instead of two GETs and one PUT. A poll is still one GET, and a proxy verifies the shadow each minute and after each change.

With one proxy of 0.6.0 and one of this release, 320 concurrent changes all applied. A user that the older one had dropped stayed dropped on both after a rollback of the object.
