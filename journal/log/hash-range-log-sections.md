# Log sections name a hash range, not a shard

## Problem

Shards must split while they take writes. If a log record names a shard ID, a split needs a moment at which every
proxy changes from the parent to the children, and a proxy that is cut off from the coordinator misses it.

## Options

- Shard IDs, with the log owner refusing the parent's ID after a split. Proxies must re-encode and retry, and the
  refusal has to survive a takeover of the log.
- Shard IDs, with children also reading the parent's records. The ancestry must be kept for as long as any proxy
  could be stale, which has no bound.
- A record names its collection and hash range. A reader takes the records that overlap its own range and ignores
  the rows outside it.

## Choice

Hash ranges. A stale proxy is then correct, only a little wasteful, and the write path has no code for splits. The
same rule applied to segments makes a split a metadata change: children start with the parent's files and mask the
rows outside their range until compaction drops them. The cost is one hash per row, only for records and segments
that are wider than the shard.

Dropping a collection has the same stale-proxy hazard, and no such escape: a write to the old ID after the name is
reused would be acknowledged and lost. There the log owners do refuse, and a drop waits for them.
