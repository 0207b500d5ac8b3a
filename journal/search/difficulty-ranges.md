# Difficult queries have their own audits and effort

**Problem.** Audits bound the mean loss of a class, so a minority of its queries can have a far lower recall ([BUG-2811](../bugs/bug-2811-hard-minority-of-a-class.md)). The last remedy was [a constant for one shape](hard-queries.md#queries-far-from-every-centroid).

**Decision.** The ranking already measures a query's *difficulty*, the factor of its calibrated probe count, from 0.4 to 32. Each class is divided at 4 and 16, which are the powers of 4 in that range. They were not varied.
Each part is an ordinary class, with its own audit budget, proof and effort. The first keeps the class's ID, and so its stored effort.

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| How does a batch get several efforts? | The request has one for each range, and the node selects by the difficulty. | The highest effort for the whole batch would multiply its cost. With one effort per vector, a proxy that has not loaded the codebook would return other hits, and every proxy would measure the difficulty twice. |
| Does a new range start from the effort of the easy queries? | No, from the default, until it has a proof. | An effort without a proof is refuted more often, and a refutation changes the [pages](offset-pages.md#the-effort) of unchanged rows. |
| When does it start? | Once all proxies and replicas have the feature, together with the packed probes. | Pages could come from proxies that disagree. |

The difficulty depends only on the query and the codebook, so the pages of one query stay in one range.

## Recall

Each query was searched at every effort in a real index, and compared with an exact search. The real controller then ran on 800,000 draws from those results, with an audit of every 50th, and 10 seeds.
The other queries are like the rows. Each cell is the minority's recall@10, and the MB that a search of the whole mix reads, without audits. There are 100 to 400 queries of each minority, so its recall is uncertain by about 0.02.

| Rows | Minority | One class | Three ranges | Also weighted by work |
| --- | --- | --- | --- | --- |
| `headline`, 2 million | Hot region, 50% | 0.981, 1.14 | 0.981, 1.14 | 0.981, 1.14 |
| The same | Other clusters, 5% | 0.984, 1.91 | 0.984, 1.92 | 0.984, 1.92 |
| Loose groups, 1 million | Outside them, 5% | 0.991, 1.27 | 0.991, 1.27 | 0.991, 1.27 |
| New: 1 million lines of text | Single words, 5% | 0.986, 3.31 | 0.986, 3.32 | 0.986, 3.32 |
| The same | Three random words, 5% | 0.992, 4.32 | 0.992, 4.33 | 0.992, 4.33 |
| Products by cosine, 1.15 million | Attributes, 5% | 0.993, 1.80 | 0.993, 1.80 | 0.993, 1.80 |
| The same without the fitted constant | | **0.735**, 0.77 | 0.942, 1.47 | 0.942, 1.47 |
| New: the products by L2 | Attributes without an offset, 20% | **0.858**, 3.04 | 0.962, 4.35 | 0.962, 4.35 |
| The same | 5% | **0.858**, 1.07 | **0.875**, 1.11 | **0.916**, 1.24 |
| The same | 1% | **0.857**, 0.54 | **0.857**, 0.54 | **0.867**, 0.56 |
| The same | With half of the offset, 5% | **0.924**, 1.34 | **0.924**, 1.34 | 0.944, 1.40 |

The text is comments and manuals of source packages. A line is the mean of its tokens' input embeddings in `all-MiniLM-L6-v2`, reduced to 192 dimensions.

So the ranges find most of what the constant was fitted to, and cost almost nothing where the recall is sufficient. The constant stays, because it also covers the searches before a refutation.

**They fix only a part.** In the products by L2, the hard queries have a difficulty of 4 to 16, and so have 14% of the ordinary ones, which have no loss. The mean of that range passes.
We had guessed that a high difficulty is rare among ordinary queries. Queries outside loose groups even have the difficulty of the rows; only the stopping rule protects them.

| Further option | Result |
| --- | --- |
| In the upper ranges, multiply an audit's loss by its work over the mean work, if that exceeds 1 (last column) | The hard queries read ten times as much, so it gains 0.04. Not built: the simulation had bytes, and a proxy has only times. Their noise on a busy host would refute efforts, and so change pages. |
| Ranges of the lists that a search has really probed | Left to try. That separates every minority above. But it is known only during the search, and differs between shards. The widest tenth of `headline` reads about a third of its bytes, at a recall near 0.96, and would probably get a higher effort. |

## Cost

`headline` with 1.5 million rows, 3 query nodes, 1,000 searches/s and 1,000 written rows/s, for 30 s after 25 s of warm-up. The two builds ran at the same time, on a shared 32-core host, with three seeds.

| CPU µs per search | Before | After |
| --- | --- | --- |
| All servers | 1,632, 1,653, 1,556 | 1,681, 1,669, 1,578 |
| Query nodes | 760, 755, 672 | 800, 759, 687 |
| Proxies | 593, 617, 587 | 601, 626, 592 |

That is 1 to 3% more. An earlier pair ran one after the other, under different loads of the host, and had 1,359 and 1,615. At [full size](../measurements/cost-of-fixes-in-0.8.0.md), the first half minute of traffic costs more.

**A fault of the first version.** It assumed that the sampler returns distinct indexes, but two windows can select one vector. Both proxies of one benchmark run ended after 2 s. Their logs were not kept; a test of that input panicked.

## A low sample in a rolling restart

In [the full-size run of 0.8.0](../measurements/where-the-time-goes-in-0.8.0.md), 80 samples of the restart had a recall of 0.953, while `status` showed 0.971 to 0.982. **The cause is not known.**

| Suspect | Finding |
| --- | --- |
| The effort | Its mean was 5.0 before, during and after the restart. |
| The restart | Not reproduced with 1.5 million rows on 6 query nodes: 0.986 in 1,929 samples before it, and 0.986 in 571 during it. |
| Chance | The four stages had 0.968, 0.953, 0.983 and 0.969, and together 0.968. At 2 million rows, a query's recall has a standard deviation of 0.05, and 80 samples around 0.974 fall to 0.953 once in 2,000 times. The spread of the four needs a deviation of 0.11. The single samples were not kept, so we cannot tell whether that size has it. |
| The hot region | Not excluded. Half of the queries come from 2% of the space, which moves, so each stage has other ones. Audits sample them too, but average about 500. |
| Rows that the reference of an audit also misses | Not excluded. It reads 2 million rows, or 8 times the default's lists, which is a far smaller share at 250 million. That would raise `status` in every stage. |

A full-size run with 600 samples per stage would tell these apart.
