# The engine without segments, and files of one job

## The store API

The engine and the compact tables depended on `store/storage` for seven small types, and so could reach every class of the disk format. Those types are now the module `store/quads`. Only two of them needed the format: the empty view borrowed a segment's cursor, and `QuadSource` could open a segment file. The first has a cursor of its own, and the second became `SegmentBuilder.read`.

`engine/update` and `engine/views` still get `store/storage` through `store/writer`. Each engine module therefore names it in test scope, which overrides what Maven passes on, so the compiler refuses any use. `ModuleOrderTest` says the same in words.

The optional fast paths remain default methods of `ShardView.Cursor`. An interface for each would put a type test into the innermost loops, and nobody measured that.

## Splits

| From | Taken out |
|---|---|
| `SettledWrites` | `UsedKeys` keeps idempotency keys, and `KeyUse` answers a repeat. |
| `Catalog` | `CatalogDraft` applies a commit, and has the bytes. |
| `Attempt` | `WriteDeadlines` says how long each step may go on. |
| `QueryRun` | `RunCalls` has the open calls to stores, and their work. |
| `PlanBuilder` | `FragmentBuilder` builds one fragment. |
| The fault checker's `Workload` | `EntryWrites` draws the writes, with the same use of random numbers. |

`Exchange` stays whole. It is one request's state, and its parts all read its outcome and its interruption.

## Repeats

A search for runs of six equal lines in the main sources found one repeat that was worth merging: fifteen copying methods of `Write`, which each listed all its parts. The others are mostly lists of parameters. `Probes` and `PreparedLists` share a loop of twelve lines, which stays twice so that each call in it has one target.
