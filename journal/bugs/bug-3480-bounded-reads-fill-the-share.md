# BUG-3480: a backlog of bounded searches refused a strong search

**Finder.** The project's CI, on a busy host: `TestSustainedSurgeOfBoundedSearchesRefusesNoStrongSearch` failed once with `collection "items" has its share of the limit of 32768 concurrent reads`.

**Cause.** Strong reads have their own queue, but all queues of a collection had one share of `--max-concurrent-reads`. A queue refuses *excess* reads at half of that limit, and it
knows its excess only after three windows of completions. Until then, bounded reads can fill the whole share, and any read of the collection is refused before it reaches its queue.

**Fix.** A class that holds under an eighth of the free capacity is admitted even if its collection has its share.

| Option | Drawback |
| --- | --- |
| A share for each class | One collection whose reads hang would hold 63/64 of the limit. |
| A class leaves a part of its collection's share | The longest queue of bounded reads shrinks, so a stall refuses reads sooner. |
| **A reserve beyond the share** | A collection whose reads of all three classes hang holds 80% of the limit instead of 75%. |

**Test.** `TestBoundedReadsThatFillTheShareRefuseNoReadOfAnotherClass`.

**Cost.** Two more atomic additions per read.
