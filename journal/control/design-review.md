# Design review

**Problem.** The packages were written in parallel, so logic could be repeated, imports could cross layers, and the tests
had never run together on a fresh clone. A model that had written none of the code reviewed it for one job per file,
imports in one direction, repeated logic, dead code and names. It used a duplicate-line finder, `deadcode`, searches for
identifiers that occur once, and every step of `.ci/run`. It did not read every file.

## Changed

| Finding | Change |
| --- | --- |
| Nine cancellable sleep functions with three different results, and two non-blocking sends | `internal/syncutil` |
| The list of all codecs was in `segue`, `seguectl` and the test fixtures | `format/allcodecs`; `segue-gen1` keeps its own list |
| Two checks of a free collection name, two of an integer's range, and two copies of the request builders of `bench` and `verify` | One of each |
| The import rules were deny lists, so none covered a package that was added later | Each layer has an allow list. No import had broken the order. |
| `NodeReport.cpu_utilization` and `ObjectInfo.Modified` were filled and never read | Removed |
| 14 methods had a single vague word as their name (`Settle`, `review`, `take`, `charge`) | Renamed |
| An edit could invalidate a defect of `test/brokenbuilds` without any failure in CI | `make test` checks that each defect matches the source |
| `make test` reused a cached result of `test/cluster` after a change to a server | It runs with `-count=1` |
| The frozen descriptors had the removed method `Query.Read`, so `make test` failed | Regenerated; the frozen buckets are unchanged |

`TestLogsStayWithAConnectedOwnerWhileEtcdIsDown` failed once, because it read a proxy's directive before the first one had
arrived. The simulation now waits for it.

No Go file other than generated code reaches 700 lines, so none was split.

## Two defects that the CI steps exposed

**A paused conversion flushed the log.** With no old segment left, the leader forced a flush of every shard 2 s after the
proxies had changed generation, also while conversion was paused. `TestGeneration2RecoversAMixedLogWithoutRewritingIt`
passed only if it finished first. The pause now holds that flush, and the status names it as a blocker.

**Conversion needed a term of over 30 s to end.** A dropped collection waited one grace period for its manifests, a second
for its codebook and a third for the codebook's file, and each new leader starts them again. `segue-dev verify` can replace
the leader every 10 to 15 s and allows the stage 180 s. The periods now run at the same time. These are single runs of
`verify --duration 30s` on the three seeds with a 10 s grace period; the host was busier in the first column.

| Seed | Conversion stage before | After |
| --- | --- | --- |
| 599516516 | 152 s | 140 s |
| 423474920 | 102 s | 36 s |
| 423474923 | 78 s | 16 s |

The first seed barely gained: its faults gave 11 leaders in 105 s, and one term must still outlast the grace period with every
query node connected. A fresh seed with such a schedule can miss the timeout; none of the runs here did. Storing the time at
which an object became garbage later removed that ([garbage-collection.md](garbage-collection.md#grace-periods-across-leaders)).

## Second review

Another model read the production code that changed after commit b0c2b86, other than the kernel generator, and every page of `docs/`
but the two with the headline figures.

| Finding | Change |
| --- | --- |
| The file cache compared a segment version with its own constant, the only such branch outside `format` | `format.HasRerankRows`, beside the table. `test/generation3` needed no change. |
| No metric showed a write refusal or compaction debt, and the warning was repeated at every flush | Two gauges and two alerts. The simulation checks that the headline load stays below the alert's threshold, and that a slow store exceeds it. |
| `Column.ToProto` had no caller but a test; one string hash was written by hand; `rateMeter` was in the file of one of its two users | Removed, replaced and moved |
| Three methods needed a mutex and lacked the suffix `Locked`; "deadest", "relief" and "room" | Renamed |
| Three pages repeated the table of metrics; one link was broken; six tables of figures predate the current index and read path | One table; each of the six names the commit that recorded it |

The duplicate-line finder reported import blocks, declarations, forwarding methods and generated code. It missed three copies of "extend a
slice of pointers and reuse the element" in `readcodec`, the proxy and `shard`. They are on the measured read path, and were left.

## The cost of a generation

`test/generation3` has about 130 lines: a record codec, a segment codec, a row of `format.Generations` and a `main`
function. No server package mentions it or compares a generation with a constant. Its test upgrades a generation 2 cluster,
rolls back, finalizes, converts, restores an older snapshot, and sees the old binary refused. The binary has no version 1
codec, so it also shows that a reader can be dropped. That proves the claim for the servers, with these limits:

- Both codecs compress a version 2 object, so they fit the codec interfaces by construction. A format that needs another
  interface costs more.
- The index and tombstone formats and the roles stay those of generation 2. Only the step from 1 to 2 changes them.
- The chunk, codebook and catalog formats have no codec interface, and a generation cannot change them.
- A real generation also adds its codecs to `allcodecs`, for `seguectl inspect` and `check`, and its roles to `localcluster`.

## Left

- `admin`, `bulk`, `bench`, `objstore` and the proxy each have a retry loop. They differ in what may be retried, which is
  most of each loop.
- `bench`, `verify` and `test/cluster` each dial their own Milvus client: one retries as pymilvus does, one must never
  retry, and one fails the test.
- Accessors such as `RowCount` and `Dimension`, and verbs whose receiver is the noun (`Codec.Encode`, `Cache.Open`), keep
  Go's convention. Some unexported methods of the filter parser and the read path are still single words.
- Identifiers are plain integers. A type for each would let the compiler reject a swap, but protobuf fields would need a
  conversion at every use.
- `NodeReport.search_count` and `IndexReference.end_list` are written and no server reads them.
- `objstore.Memory` and a few accessors serve only tests, but are in production packages.
- `make verify` draws fresh seeds, so CI can fail on a commit that did not cause the failure.
- `upgrade plan` recognizes the blocker of a paused conversion by its text.
