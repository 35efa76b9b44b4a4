# A merged copy in each gateway

*Superseded for how a copy is stored and built by [compact tables](compact-tables.md) and [swapping tables](swapping-tables.md).*

## The problem

A stand-in query reads about 500 index entries, and paid for seven requests in three rounds. Two rounds of tuning had moved the peak by 7%. A trial with
a merged store inside each gateway gave four times the peak on the same machines, with no writes. What was left to design was how such a copy stays exact
while writes, loads, clears and splits land, and what it does when it cannot.

## What a copy is

| Option | Why not, or why |
|---|---|
| A follower of every shard in every gateway | It exists already, and was measured: half of the gain, since 24 dictionaries remain, and 38% of the peak lost to pushing each write to twelve followers. |
| A new in-memory index, built for the purpose | A second storage engine to keep right. Reading the old one is under a fifth of a gateway's time, so there was little to win. Not built. |
| One `ShardStore` that holds all stores' rows, each with its graph | Chosen. It has versions, views, merges and prepared loads already, and the operators read it as they read a shard. |

**One run, not two.** My first sketch had a copy as one more shard, reached through the fragment code without a socket, with terms crossing as bytes. A partly covered
query would then translate every key twice. Instead the gateway's run *is* a run on the copy: its ids are the copy's, and a term that the copy lacks gets a negative one.
Rows from stores are interned into the same ids. So there is no separate path for whole, partly covered and uncovered queries. The planner's only new question is
whether a pattern's stores are all covered (`Sources.isLocal`), and with `copies=off` the view is empty. The change to the planner was about thirty lines.

**Rights are a filter on graphs.** A graph has one home, so hiding a store is hiding its graphs. Listing the allowed graphs would cost a look-up for each of up to
250,000. The cursor asks a 64-entry memo instead, and only if some store that the caller may not read has one of the query's predicates.

**Plans are learned apart.** One bit in a query's class says that it runs wholly on a copy. Cells, trials and leases are by class, so nothing else had to know.

## Staying exact

A small write's batches travel in its commit record, up to 64 KiB. Every busy gateway already receives every record before any query can see its version, so
the copy is current with no further packet. The price is that those quads pass through the ledger's log, which is why a `--no-copy` store's do not.

The hard case is a commit that cannot be applied at once: a larger write, a load whose files have not come, or a gap in the feed.

| Option | Why not, or why |
|---|---|
| Pause the whole copy until the commit is in | Small writes queue behind it and touch every busy predicate, so one slow store empties the copy. |
| Insert the late layer beneath newer ones | A new operation on the stack, with renumbering. Not built. |
| Let each store lag alone | Chosen. Stores share no graph, so their commits commute. The copy's store counts versions of its own, and a ring maps each of the ledger's to one of those and a coverage. |

It is a store that lags, and not a shard. I began with shards, and found on paper that a clear pulled from one shard would wipe the other shard's later inserts, since their rows are merged.

A lagging store is uncovered only for the predicates that its waiting commits touch. It catches up from its queue, or from replicas' logs. When that is impossible, as after
a split that it missed, the copy is built anew beside the old one. Clearing and refilling one store in place would be quicker, but would need the list of every graph that the store ever had.

**Replay is idempotent, and that is used three times.** Applying commits again over a state that already has some of them ends in the right state. So files taken from a peer,
files left by an earlier process, and a commit that failed half-way need only a lower bound on what they hold.

**Loads.** The loader tells every gateway of a load's files while the replicas prepare them, and polls until they are ready, for a bounded time. A gateway that has had no
query for 10 s declines, so a first load of 300 million edges is not slowed by copies that nobody reads.

## Building

A replica writes the wanted predicates of a shard, at one exact version, as one segment. The gateway merges those. That merge does 2.5 million rows a second on one core
(10.7 million rows in 24 files: 4.2 s, of which 37% is the dictionaries), so 300 million take two minutes. Other holders of the same scope take the first one's files.

Lending the replicas' raw files would cost them nothing, but a builder that wants 40% would read 100%, on the one core that everything waits for.

A copy never merges into its large bottom segment, which would hold it in memory twice. When a quarter has changed, one holder rebuilds and the others take its files.

### What failed

**Under overload, everyone built.** On 11 cold one-core gateways, the first holder did not answer within 3 s, so each of the others took it for dead and asked the replicas for extracts
of its own. All eleven built, in 64 to 108 s. After a restart at 3,000 queries a second it was worse: extracts were abandoned at one timeout and begun again elsewhere, and none had a copy after four minutes.
Every timeout here added load. Now a node that has answered before is given 40 s, a silent builder about as long as the build would take, and only a refused connection is final at once.

**And the opposite.** The fault checker damaged the first holder's folder again and again. The others waited for it, with no copy, for 50 s. A holder whose last build failed now says so.

**An empty copy counted as worn**, since 0 is not under a quarter of 0.

## Reading a merged segment

Some triples are in two stores, so the merged segment "repeats triples", and that one flag sent every read row by row through the graph tags: 4.5% of a gateway, mostly cache misses.
Equal triples lie side by side, so a read that wants no graph now drops repeats from the values alone. Segments in memory are read by address, with one bounds check for
each number where there were three checks. A cursor remembers its predicate's place in each layer.

## What copies made pointless

| Feature | What it gave | Beside copies | Verdict |
|---|---|---|---|
| Joins on a mirror | Nothing on the stand-in | Every covered join is local | Removed |
| The order of probes | 5.34 requests became 5.32 on the stand-in; a tenth of the latency of some `ASK`s | No request to order | Removed |
| The head start | 4 to 5 ms off the median through relays, at under 16 running calls, and nothing at the peak | It could hide only the run itself, about 0.1 ms, and its footprint reads a term for each probe | Removed |
| The proof that one store holds all that another says | 9.7 requests became 6.7 | Still that, for `copies=off` and stores that may not be copied | Kept |
| Cells | Fuller packets between gateways and replicas | Not in the default layout, which has no machine for replicas alone | Kept, for clusters without copies; configurations that name them must still open |

The middle column is from [source selection](source-selection.md) and [scale](scale.md). The third is by reasoning: I did not switch each one on and off again beside the copies. 89dfa10 has all five.
