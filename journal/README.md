# Design journal

One file for each key decision: the problem, the options with their numbers, and what went wrong. Entries describe the code of their day, and [the manual](../README.md#manual) today's.
One that is superseded, even in part, says so at its top. Older entries use some [words](names.md) and [class names](usual-names.md) that have since changed.

[Bugs](bugs/README.md) has a file for each fault that was found after release 0.2.0.

## Serving copies and layout

| Entry | Decided |
|---|---|
| [Serving copies](serving-copies.md) | Each gateway holds one merged store, in which a store that falls behind lags alone. |
| [Compact tables](compact-tables.md) | A copy is one dictionary in byte order, and chunks that are folded and loaded in place. Each row names its sources. |
| [Analyses](analyses.md) | Groups count objects from the index, ranges and first rows go by value, and idle cores share a long scan. |
| [Views](views.md) | A view fills one partition for each constant that is asked for, and follows writes by running its subquery for the changed values of one variable. Three gateways own each shape. |
| [Swapping tables](swapping-tables.md) | A compact copy is built from the segments that replicas already have, and then changed in place. |
| [A cheaper build, shared among gateways](sharing-a-build.md) | The builder deals ranges of terms and slices of tables to the other holders. |
| [Builds at half the cost, and none during a load](copies-and-loads.md) | Readers announce what they will fetch, and shards merge without branches. A first copy is built once no gateway has a load. |
| [Large copies](large-copies.md) | A copy needs no disk, a build waits for no segment in turn, and loads' terms are packed. |
| [A slow reader beside a fold](slow-readers.md) | Replaced chunks do not end a copy. Folds and loads pause while readers hold too many. |
| [Paging](paging.md) | Where not all data fits, groups degrade more gently than paging from disk. |
| [Placement](placement.md) | Where not all data fits, past queries divide the gateways into groups, and a query is forwarded to one that covers it. |
| [Rounds](rounds.md) | Requests that leave together go to as few nodes as will do, and a store's neighbouring shards share nodes. |
| [Sharding](sharding.md) | A planner splits and moves shards by their bytes, in steps that the ledger guards; loads follow splits, and wait for room. |
| [Splits on starved cores](splits-on-slow-hosts.md) | A voter that is not ready is late, not down. The parent answers until its halves open, and copies fetch small loads whole. |
| [Layouts](layouts.md) | Which roles share a machine: ledger members have their own from 10 machines, replicas from 100, and gateways take the rest. |
| [Scale](scale.md) | In a large cluster, relays read the ledger for the gateways, and cells keep requests to replicas among few machines. |
| [One core](one-core.md) | Gateways run on G1 with huge pages, bound their TLS handshakes, and warm up before they are ready. |
| [Warming up on real queries](warming-up.md) | A gateway replays a sample of its queries on a second set of its parts. Text indexes are saved with a fingerprint, and views refill ahead. |
| [Many cores](many-cores.md) | On a large machine, gateways keep their loops, start with a larger heap and inline as usual. |
| [What survives a collection](survivors.md) | New terms, a copy's states and shared fan-outs lie in arrays, and folds reuse their buffers. Pauses fell by a third, not to 5 ms. |
| [48 machines of one core](small-machines.md) | A relay for seven gateways, a smaller heap, and builds that read ahead. |
| [Direct rounds](direct-rounds.md) | Nodes ask members of eight cores themselves, and relays take the overflow. |
| [On the way to a thousand machines](thousand-machines.md) | 48 small machines hold the rate at a p99 of 39 ms, and 484 at 67. |
| [Reused snapshots](reused-snapshots.md) | An option that moves the round from queries to writes, and trusts clocks. |
| [What is left of their tail](slow-relays.md) | Other choices of relay gain nothing. Folds rest, and a gateway that is cut off refuses soon. |
| [Six billion edges](six-billion.md) | Gateways on machines of their own hold larger groups, so few queries need a store. |
| [Where the time goes](where-the-time-goes.md) | At the user's size, queries from the stores spend their time on packets, and a load in its busiest replicas. |
| [Store tables](store-tables.md) | Each store is also held in a few compact parts on replica nodes, as many as its load needs. A query sends 7 requests in place of 23. |
| [What grows with the square of the nodes](many-nodes.md) | Loads go down a tree of gateways, sources' ages spread by gossip, and a holder waits for four ahead of it. Up to 63 groups. |
| [Before the runs on 240 and 1,000 machines](before-large-runs.md) | The stores alone should hold the rate, but miss a p99 of 40 ms on these hosts, so that run was not made. The steps for both runs. |
| [Goodput on 32 cores](goodput.md) | A gateway with many loops uses ZGC, recounts back off, and the driver gets a loop for 4 cores. The target is missed. |
| [A large gateway's collector](gateway-collector.md) | Gateways of any size run on G1, which takes less CPU time than ZGC at no worse a p99. |
| [Where 32 cores' time goes](cpu-by-thread.md) | A plan that begins with few rows does not search an order for its first ones. With 72 keepers, a trickle of writes and a flood on idle cores both get a tick of 18 ms. |
| [The tail](tail.md) | On one core, the collector pauses seldom in a heap that is touched beforehand, background threads give way, and snapshot rounds overlap. |
| [The request path](request-path.md) | A recurring text is compared with its known wording, and a reply is one buffer. The collector and the HTTP parser stay. |
| [Less CPU time for a light query](lean-queries.md) | Heads are decoded once, terms are spelt into the answer, and joins look ahead less. The target of 0.7 is missed. |
| [A third try at cheaper queries and quicker writes](lean-again.md) | The time of all roles, and what gained nothing. No single change is worth a tenth. |
| [Compressing answers](compression.md) | A client that accepts zstd gets it, as one frame, and a stream's memory is booked. |
| [Queries in batches](query-batches.md) | A busy gateway spaces its rounds by 4 ms and sleeps between them, unless that lowers its rate. |
| [Process sizing](process-sizing.md) | Each role of a local cluster gets its own heap and collector. |
| [Sharing cores](cores.md) | Threads are not pinned, since nothing that was tried raised the peak. |

## Queries

| Entry | Decided |
|---|---|
| [Shapes](shapes.md) | Text that differs from earlier queries only in its constants skips the parser. |
| [Text search](text-search.md) | A search is a pattern, a filter and a sort. A copy's Lucene index only names candidates, in the order in which they rank. |
| [Execution](execution.md) | Terms travel as their bytes, and a query stays on its connection's event loop. |
| [A lean engine](lean-engine.md) | Values and signatures are kept by id, the far side of a product is hashed, and repeated values in JSON are copied. |
| [Fewer rounds](fewer-rounds.md) | Paths are read ahead in their store, and a round is priced by the network. The slowest 1% of queries make 7 rounds in place of 13. |
| [Round trips](round-trips.md) | Snapshots get a loop of their own; shared connections and cached replies lost. |
| [Source selection](source-selection.md) | A store is skipped, and a result reused, only on a proof that holds while writes land. |
| [Stars across stores](stars-across-stores.md) | A list of the subjects that stores share lets each answer a whole star for all the others. |
| [Rows across stores](rows-across-stores.md) | Numbered terms travel as codes, stores merge rows across keys and filter them, and the gateway keeps lists by key. |
| [Aggregates and races](aggregates-and-races.md) | Stores compute aggregates, the gateway intersects lists, and scouts back off on heavy plans. |
| [Waits and trials](waits-and-trials.md) | Long queries rest only for light requests, heavy trials back off across shapes, and names cost less at the gateway. |
| [Pushdown](pushdown.md) | Text filters, counts and the first rows of a sort are worked out in the shards. |
| [Rewrites](rewrites.md) | The graph is a column, and subqueries start from their neighbours' keys. |
| [Spilling](spilling.md) | Sorts, groups and `DISTINCT` all move to disk through one external sort. |
| [Values](values.md) | Where Jena and Oxigraph give an answer, so do we, and a call that must fail is refused. |
| [EXISTS](exists-substitution.md) | It runs as a join where that equals substitution, and row by row elsewhere. |
| [First matches](first-matches.md) | Inside `EXISTS`, joins give each row a few partners at a time, and drop the rows that have matched. |
| [Counted rows](counted-rows.md) | Equal rows merge, unread branches are counted once for each key, and branches that are read apart are laid side by side. |
| [Listing paths](listing-paths.md) | `path:search` reads whole levels from the end that has fewer edges, sorts only the steps that can lie on a path, and skips a hub's others. |
| [LATERAL](lateral.md) | It substitutes as `EXISTS` does. From the stores, a subquery runs for a batch of keys, and its order and limit apply to each. |
| [Path search](path-search.md) | A path with two known ends is explored from both, with equal effort after a head start. |
| [Sides and sampled paths](sides.md) | A side that nothing reads is a set of keys, a join keeps to the sides that it sampled, and samples follow paths. |
| [Shared sub-joins](shared-sub-joins.md) | They are not kept: at five times the data's size they would save 40% at most. |
| [Paths from many starts](paths-from-many-starts.md) | What the reader needs picks one search from a set, a search back from goals, components, or counting by words. |
| [Known values](known-values.md) | A rename runs either way, a disjunction becomes a union, a computed key is hashed, and functions are cached by id. |
| [First pages](cutoffs.md) | Rows that sort behind a LIMIT are dropped where their key is bound, by a threshold that is learned during the run. |
| [Joins by value](value-joins.md) | A product before a filter on equality becomes a look-up or a hash join, and rows with unbound keys are hashed in groups. |
| [Cycles](cycles.md) | Each row closes a cycle from its shorter list, in a shard and across stores. |
| [Intersections](intersections.md) | Two lists bind a variable at once, through bitmaps. What an index entry costs, and counts against DuckDB. |
| [SERVICE](service.md) | Bound keys are sent along, and an answer of a round size is checked for a cut. |
| [Reasoning and identity](reasoning.md) | A shape is rewritten into unions, from a schema and links that the gateway keeps by the result cache's proof. |
| [Bindings and versions](read-parameters.md) | A binding enters during translation, and an earlier version is read with today's catalog. |
| [Text in and out](text-in-and-out.md) | N-Triples, N-Quads and results have our own byte-level code, and other syntaxes stay with Jena. |
| [One judge of what may be evaluated twice](evaluated-once.md) | One class says which operations draw or choose, and every shortcut asks it. |
| [Pairs of shortcuts](pairs-of-shortcuts.md) | A test turns shortcuts on and off together, and requires that most pairs have met. |
| [A budget for rewriting](budget-for-rewriting.md) | The work between parsing and running is charged to the request's memory and time. |
| [Exact names in a search](exact-names-in-search.md) | A literal that is the whole name comes first, and scores for one word stay. |
| [Graphs and datatypes under `sameAs`](unmerged-names.md) | Their names are not merged, in the data or in the query. |

## Learning

| Entry | Decided |
|---|---|
| [Predictor](predictor.md) | Ratios pooled across shapes beat boosted trees. The model only proposes, and a trial decides. |
| [Heavy shapes learn first](heavy-shapes.md) | Timeouts teach too, trials are paid from the time that is believed lost, and the guard times the baseline against a client's own run. |
| [Guard](guard.md) | A learned plan holds a lease, which it renews by being timed against the baseline. |
| [Choice during the run](choice-during-the-run.md) | A join looks for another order only when the index shows a long list, with sample rows across stores too. Gateways share one search, and forget one-off shapes. |
| [One way around a hub](one-way-around-a-hub.md) | Guessed detours stay beside sampling, since queries with hubs read a fifth more without them. |
| [Statistics log](statistics-log.md) | History is kept by planners that merge it, with no consensus. |

## Writes and storage

| Entry | Decided |
|---|---|
| [Commit protocol](commit-protocol.md) | A large write's data goes straight to replicas, which keep the history; Raft only orders the commits. |
| [Long updates](long-updates.md) | Conflicts are checked by graph, and an update that keeps losing can claim a turn. |
| [The feed, apart from the version](pushed-feed.md) | Blocks are compressed once and pushed by one parent, and only a short tail rides with a version. Relays form one tier. |
| [The feed and the batched writes, tested independently](feed-under-faults.md) | No wrong answer and no lost write. Three bugs were fixed, and a restarted member replays for long. |
| [Dated idempotency keys](dated-keys.md) | The date replaces half of the key's hash, and one horizon stands for all that are forgotten. |
| [How long ids and keys last](settled-writes.md) | For an age as well as a count, in packed arrays. |
| [Storage layout](storage-layout.md) | A shard is layers of write-once segments, with a hashed dictionary and bitmaps that find keys. |
| [Checked reads](checked-reads.md) | Data is read from private copies or checksummed pages, and never mapped. |
| [Long loads](long-loads.md) | While loads come, a new segment rests for a time that goes with its size. |
| [Loads at the replicas' pace](paced-loads.md) | Loads wait for the slowest voter that gets ahead, segments rest while a shard grows quickly, and large merges rest when others want the core. |
| [Prepared loads](prepared-loads.md) | A load's terms are linked before it commits, so applying it stalls nothing. |
| [Wide loads](wide-loads.md) | A load with very many graphs or predicates declares their names first. |
| [Many graphs](many-graphs.md) | The catalog keeps names while they fit, then prefixes. Segments index each graph by blocks of rows. |
| [The kept log](kept-log.md) | Stores keep the ledger's log, an entry runs once half of them hold it, and histories are never merged. |
| [What the kept log costs](kept-log-cost.md) | With 72 keepers on one machine the peak is 1 to 9% lower. Keepers take new images at different times, and senders space their bunches. |
| [Waking fewer nodes for a write](write-wake-ups.md) | With 80 JVMs a write costs wake-ups, not work. A busy leader calls only those whom an entry waits for, batches the rest, and deflates entries. 0.4 ms with a p50 of 12 ms is out of reach in that layout. |
| [A tick that follows the load](tick-by-load.md) | A small cluster gathers writes for 16 ms while its cores are idle, and for 40 while they are busy. |
| [The cost of an entry](cost-of-an-entry.md) | A keeper's call was dear because its code had not been optimized yet. Local nodes optimize sooner, and entries are further apart. |
| [Entries in lockstep](lockstep.md) | An entry leaves once the last has settled, and carries its mark. A gap that grows with keepers and busy cores replaces the tick. |
| [Salvage](salvage.md) | Idempotency keys follow their writes, before the load ends the fence. |
| [Earlier releases' ledgers](ledger-migration.md) | Their logs are replayed, read-only, into today's state, and a majority of their members must vouch for the one that is taken. |
| [Backup](backup.md) | A backup is one streamed export, not copies of files. |
| [Growing backups](growing-backups.md) | Changes are appended under a small head, and a standby moves its position in the commit of its data. |
| [The difference of a replacement](difference-of-a-replacement.md) | The gateway joins the file with the store, and the ledger checks that the store is unchanged. |
| [Sources](sources.md) | A setting names the gateway that refreshes, and outcomes travel outside the ledger. |
| [Patches](patches.md) | Only the last row of each quad is loaded, and our own parser reads it. |
| [Rollback](rollback.md) | Replicas keep hard links to earlier states, and a rollback loads one as a finished segment. |
| [Keeping states](keeping-states.md) | A small clear's count is an ordinary read, and nodes that share a disk agree on a reserve without knowing of each other. |
| [Backup retention](backup-retention.md) | A new base is merged from the backup's own files, and whole chains expire. |
| [History on a filling disk](history-on-a-full-disk.md) | History gives way to writes after an alert, and what a following backup has yet to read goes last. |
| [The change stream](changes-feed.md) | Each replica keeps what it applies, the ledger the times and homes, and a gateway merges them. |
| [Handing history over](handing-history-over.md) | A node deletes changes and rollback states only once their new holders have them. |
| [Retiring a primary](retiring-a-primary.md) | A promotion first stops the old primary, and fetches its last writes. |
| [Concealed names](concealed-names.md) | The catalog lists a `--no-copy` store's graphs and predicates as digests. |
| [Settings that travel with the data](travelling-settings.md) | A backup's settings are never older than its data. |
| [Matching blank nodes](matching-blank-nodes.md) | How a refresh keeps the labels of unchanged blank nodes. |

## The ledger

| Entry | Decided |
|---|---|
| [Snapshot reads](snapshot-reads.md) | A snapshot is the highest version of a majority, read without the leader. |
| [Suspect starts](suspect-starts.md) | A member that starts neither votes nor answers until it has heard from the others. |
| [Simulating the kept log](ledger-simulation.md) | The real members, keepers and replicas run from a seed. It showed eleven bugs, and a test fails with any of 87 rules taken out. |
| [The ledger under load](ledger-under-load.md) | Commands are repeated only to a new leader, and members serve relays, not nodes. |
| [Its leader](ledger-leader.md) | A slow leader hands over, and one that is still starting is given time. |
| [Its snapshots](ledger-snapshots.md) | One comes after 500,000 commands at most, which bounds a restart's replay. |
| [Member generations](member-generations.md) | A replaced member is no part of any majority, even if it still runs. |
| [The identity of folders](identity-of-folders.md) | A folder belongs to the cluster whose first era it names. |
| [A restart with a dead keeper](restart-with-a-dead-keeper.md) | It must wait, until that node is started, if need be empty. |
| [A lease for reads](read-lease.md) | A member answers only while half of the stores say that no later ledger has them. |
| [High-water marks](high-water-marks.md) | Gateways remember how far the ledger got, and a cold start asks them. |
| [Deletes that found nothing](unplaced-deletes.md) | The ledger keeps their digests, so that an undo does not revive what they named. |
| [One rule for undoing writes](repairs.md) | After a repair, a store holds what the clients' writes would have left without the undone ones. |
| [Discarding a branch](discarding-a-branch.md) | One discard ends a fence, whichever replicas came back meanwhile. |
| [Writes that a query has seen](seen-writes.md) | What was tried to keep them through a forced start, and what is left. |

## Load, clients and failures

| Entry | Decided |
|---|---|
| [Refusing a request that was let in](late-refusals.md) | Every wait counts, and a request that cannot end in time gets 429. |
| [Overload that waits in the client](full-pools.md) | A short queue is shed too if its clients have no connection to spare. |
| [Early refusals](early-refusals.md) | A query is refused before it is decoded, and a proxy's queue counts. |
| [When to shed](shedding.md) | A queue is shed only if it does not drain, and waiting for a snapshot is no backlog. |
| [A pace for admitted work](pace.md) | A request that was let in goes first while it is behind the pace that ends it in time. |
| [Judging a query by its own progress](progress-check.md) | On a starved loop, a query of a slow shape is refused at 0.4 s if it has got too little done. |
| [A burst of a shape that has never run](first-runs.md) | Its queries are judged at 0.6 s by what the furthest has shown. |
| [The first seconds of traffic](first-seconds.md) | Only traffic warms a loop, and its queue is borne while it gets faster. The ledger members' ages tell whether a whole cluster is starting. |
| [Heavy queries that waited](heavy-queries-wait.md) | Long fibers rest only for requests that need other cores, and a long run on a copy moves to an idle loop. |
| [One scheduler](scheduler.md) | Each resource has one fair queue of permits, and a query sinks by the CPU that it has used. |
| [Held loops](held-loops.md) | A watch finds code that holds an event loop, and cursors give way. |
| [Transport](transport.md) | Each event loop has its own connection to each peer, over Unix sockets on one machine. |
| [The engine without segments](engine-without-segments.md) | The engine reads through `store/quads`, and the compiler keeps it from the disk format. Six large classes were split. |
| [Old releases leave the live path](old-releases.md) | Releases mix only from level 2. Level 1 opens after a stop, and the migrations live in `server/upgrade`. |
| [Cluster levels](cluster-levels.md) | The ledger logs one level, and connections carry it ahead of any message that needs it. |
| [Lost replicas](lost-copies.md) | An answer goes on from another replica, and fingerprints keep its rows from repeating. |
| [Whole answers](whole-answers.md) | HTTP/1.0 peers wait for a length, and exports end with a mark. |
| [Draining, sign-on and audit](company.md) | Whom gateways trust is kept in the ledger, and a token holds while its maker does. |
| [Lost answers in the console](lost-answers.md) | An empty update under the same key tells for good whether the real one was applied. |
| [Browsing in the console](browsing.md) | A resource's page opens on counts of quads and samples, and its exact counts may follow. |
| [Named queries](named-queries.md) | A definition is a setting, a tag is a sum of hashes of rows, and a waiting read is tested by the result cache's proof. |
| [Limits of access control](access-limits.md) | Which stated limits let data leak or ended access go on, and which do not. |
| [One verdict](one-verdict.md) | A starved loop accepts or refuses a query while it is young, and then serves the oldest first. |
| [One table of endpoints](table-of-endpoints.md) | Each route declares what it is, and one pipeline applies the rules. |
| [The list of nodes](list-of-nodes.md) | Running nodes learn of added and removed ones through the ledger. |

## Checking and measuring

| Entry | Decided |
|---|---|
| [Workloads](workloads.md) | The generator computes every answer from its own model, at any size. |
| [The dashboards workload](dashboards-workload.md) | Panels read reports of their own, and each answer is checked at its version, also beside writes of unknown outcome. |
| [The heavy workload](heavy-workload.md) | Shapes are SPARQL text, which a model answers by merging equal rows, and constants are drawn until a query has the weight. |
| [The driver's cost](driver-cost.md) | The bytes around a value are parsed once an answer, and the sample of queries grows with the graph. |
| [A second look at copies](copies-second-look.md) | The parts of a shared scan go only by their version, and filters spare a variable predicate most tables. |
| [Quick tests](quick-tests.md) | All modules' tests run from one queue, and one list gives them their tiers. |
| [One clock](one-clock.md) | All code reads time through its thread's clock, which a test can make virtual. |
| [An hour of mixed use](an-hour-of-mixed-use.md) | Every feature on small heaps, with requests cut off, killed no node and left nothing behind. |
| [The checker's features and excuses](fault-checker-features.md) | Each feature must have served, and each excuse names its promise. |
| [Fault checker](fault-checker.md) | It replays what clients saw, from copies and from the stores, with all rights and with some. |
| [The last independent check](final-check.md) | No wrong answer and no lost write. A view broke P4, and a load beside a slow reader overfilled a copy. |
| [The promises of 0.6.0, checked from outside](promise-check.md) | No wrong answer and no lost write, also with wrong clock rates and old formats. Some 429s were late on full cores. |
| [The manual](manual.md) | It is arranged by task, its reference is generated, and its runbooks were run. |
| [The manual against the requirements](manual-against-requirements.md) | Which exceptions went with their bugs, and why the others stay. |
| [Names](names.md) | Six words get one meaning each, and updates are evaluated outside the gateway. |
| [The reference point](first-complete.md) | Later versions are measured against d3c08b7. |

[The first fixes for 0.7.0](first-fixes-for-070.md) says how they were checked, and what is left. [Measuring release 0.6.0](release-figures.md) has the runs behind the current figures.

Measurements of earlier commits: [figures from before the release of 0.6.0](earlier-figures.md), [240 machines of one core](240-machines.md), [a thousand machines](thousand.md), [scale runs](scale-runs.md), [earlier runs](earlier-runs.md), what the fixes cost [after 0.2.0](cost-of-fixes.md) and [after 0.4.0](cost-of-later-fixes.md).

## Superseded

| Entries | Replaced by |
|---|---|
| [Rebuild](rebuild.md), [roll call](roll-call.md), [unstaged writes](unstaged-writes.md), [patient writes](patient-writes.md), [the cost of writes](write-cost.md) | [The kept log](kept-log.md) |
| [Admission](admission.md), [time slicing](time-slicing.md), [writes in flight](writes-in-flight.md) | [One scheduler](scheduler.md) |
| [Building copies](building-copies.md), [the cost of the feed](feed-cost.md), [reading a copy](reading-a-copy.md) | [Compact tables](compact-tables.md), [swapping tables](swapping-tables.md) |
| [Formats](formats.md) | [Earlier releases' ledgers](ledger-migration.md), [cluster levels](cluster-levels.md) |
