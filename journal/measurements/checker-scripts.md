# Checking resends, filters and aliases

## Problem

`verify` passed 50 seeds on servers that lost deletes. Its client never retried, its only filter could not stop matching a row, and it
used no alias. The checker also let a write with an unknown outcome apply at any later time, which is exactly the lost delete.

## Options

| Option | Result |
| --- | --- |
| Record each attempt as its own write | An abandoned attempt is then an unknown write, and may apply late. Nothing is detected. |
| Add conditional deletes and abandoned attempts to the register model | The cheap rules (`stale-row`, counts) assume unconditional writes, and each would need a second case. |
| Scripts on keys of their own, and one new rule | Chosen. |

Each script is built so that its only right result is that of its writes in the order of their calls. That holds for a sequence of resent
writes. It also holds for a delete by filter and a concurrent upsert out of that filter, because both orders keep the row. One rule of
40 lines, `call-order`, checks both. An alias needs no rule: its calls are recorded under the collection that it must name.

A whole iteration is recorded as one strong scan, which the existing rules check.

## Evidence

Two seeds of 30 s on the first release's servers, with partitions of the proxies. These are the keys whose final state was wrong:

| Seed | Delete by filter | Abandoned attempt | Alias |
| --- | --- | --- | --- |
| 11 | 138 | 0 | 4 |
| 12 | 256 | 5 | 0 |

Both seeds also had duplicated automatic keys, and search iterators that missed a row. Three seeds with the default faults found no stale alias,
because the proxy must be cut off between the alias's creation and its change, and must answer afterwards.

The first runs with lagging listings found a loss that no review had: a new leader missed the manifest of a split parent, and deleted a
snapshot's files. See [damage.md](../log/damage.md).
