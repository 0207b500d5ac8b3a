# Backups under moving names and late requests

## Which directory a backup stores

An alias was restored with 100 of its 1,000 rows ([BUG-2008](../bugs/bug-2008-a-backup-restored-an-alias-on-a-half-filled-collection.md)). The options were compared by reading.

| Option | Verdict |
| --- | --- |
| The first directory | Its collection may be dropped before its snapshot. |
| Any directory whose collections all have a later snapshot | It always ends, but the alias may have moved on, and its old collection been emptied, before that snapshot. |
| All snapshots again after each change | A backup of 500 collections takes 154 s, so it would not end under a steady change of tenants. |
| Only those of collections with a new name | Chosen. A name that keeps moving fails the backup. |

## A DELETE with an unknown outcome

| Option | Verdict |
| --- | --- |
| Keep the lock, and fail | Each timeout then stops all backups until an operator acts, who cannot know either whether the request will arrive. |
| Wait for a grace period | It chooses by elapsed time. |
| A conditional DELETE | The new copy has the same bytes, and so the same ETag. |
| Unique keys for all new files | No earlier `seguectl` could read any backup. |
| Another key only for a file whose DELETE has failed | Chosen. Only backups with such a file have version 2, and servers never read a descriptor. |

`prune` records a key before it repeats its DELETE. So each request in transit is that of a retired key, or of an object that still exists, and
`--break-lock` can find the latter. The lock has the same problem, so a second lock has a random key.

Two cases remain, each with a killed or a lockless `prune` and a delayed request: the DELETE of a descriptor whose name is used again, and any DELETE on a bucket whose quota refuses the record.

## A slow link

Halving the concurrency keeps the floor of 512 KiB/s. A timeout on the body's reader would expire while the kernel still sends its buffer, and so would the one for the response's header.
The timeout is therefore on the connection, and counts bytes in both directions.
