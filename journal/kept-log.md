# The kept log

Stores keep the ledger's own log. An entry is executed once half of the stores hold it, a cold start hears more than half, and histories are never merged.
[The manual](../docs/design/ledger.md) has the rules as an operator meets them. Their [cost](kept-log-cost.md), their [simulation](ledger-simulation.md) and the [migration](ledger-migration.md) have entries of their own.

## The problem

Release 0.3.0 showed a commit as soon as Raft had it, and made it safe afterwards: any one store could witness it, and a rebuild stitched a history together from what replicas remembered.
A whole release of patches left 45 files of recovery, and scripts on real clusters still showed:

- acknowledged writes lost with no operator's command, when one replica was put back along with the ledger;
- after a waiver, a lost write, half of a transfer, and a revoked token that read data;
- queries stalled for 0.6 to 1 s by the pause of a store that they did not need, since a read waited until what it saw was safe.

The cause was one: those who sufficed to acknowledge did not have to overlap those who sufficed to restart. An old ledger beside nodes that missed the same period looks exactly like a power cut, so no cleverness afterwards can tell.

## The options

| | Loses nothing unforced | Queries wait for writes | Verdict |
|---|---|---|---|
| More patches to the rebuild | No; each closer look had found another hole | Yes | Tried throughout 0.3.0 |
| A small repair: distrust restarted replicas, make waivers final | Probably | Yes | Kept as the fallback; not built |
| Leases | Needs a clock, or one paused gateway stops all writes | No | On paper only |
| The kept log | Yes, in exhaustive bounded models | No | Built |

The rules came with those models. What follows is what building them decided. None of these alternatives was built unless it says so.

## Decisions

**Only committed entries get a position, and the index is the log's own.** Sharing Raft's index would let the leader ship from Ratis' files, but ties every keeper to Ratis' configuration entries and purges.
With its own index, Raft is a stream of committed proposals behind a small interface (`Consensus`), and the simulation drives the real member. The price is 16 MiB of recent entries in memory; a keeper that is further behind copies an image.

**A member's uncommitted tail is still a candidate at a cold start.** Dropping it would be safe, and would need no terms in positions. But a restarted member cannot know how far its log was committed,
so an intact ledger could drop an entry that a waived store had, and fence that store for nothing. So a log carries its `Lineage`, the last position of each term. It is never cut: an election adds about 15 bytes.

**The leader pushes.** Keepers that poll, as Kafka's followers do, would need a timer to notice a paused leader. A new leader that pushes reaches all of them at once, and sending a waived store nothing is then no special case.

**One way to copy a log.** A cold start fetching the best log, founders fetching their seed, a keeper's refill and its compaction are the same paged read. A keeper streams it to disk, and never decodes the state.

**A change of keepers is decided in the log.** The first idea was for the leader to refuse a change until the new keeper had caught up. A refusal outside the log can be wrong, since another copy of the command may be in it.
So the refused change itself enlists the node, and the client tries again. Entries after a change settle only once it has been executed, which spares the leader any guess at what it will do.

**A fenced store counts, and is only not served.** In the model a waived store comes back with the load that salvages it. Here it rejoins first, with its old log set aside, so the salvage is an ordinary load under the ordinary rules.

**A forced start skips a random number of versions.** With a fixed skip, two branches that never heard of each other would give out the same versions.

**A cold start still waits for all of three members.** The models allow any log in the ledger, so a majority would be safe. But after a forced start on few stores, one member put back and one absent would then fork the history with no operator.

**The leader, and not each gateway, knows which stores are down.** It hears every keeper anyway, so nothing grows as gateways times shards.

## Where it departs from the plan

- A node that keeps no store has no journal of its own. Its shards sync their own logs, once each for a delivery. Such a node mostly has one to three shards.
- A delivery is not repeated. A replica that misses one fetches it, by the path that it needs after a restart anyway.
- The leader waits only 100 ms for a write's shards, since a bunch of commands shares one answer. After that the writer asks the shards, as it does for staged writes.
- Relays no longer answer replicas' look-ups from their own catalog, since they do not know what a store holds. Look-ups are now rare, but this has not been measured on a large cluster.

## Wrong guesses

- **That silence means down.** The leader first refused a write whose store had not answered for 250 ms. Four fault scripts cut a store off from the members just before a write, and never saw a commit.
  A short pause would likewise have turned away writes that could be acknowledged a moment later. Silence with no error now gets half a second of doubt.
- **That skipped versions identify every lost commit.** An adopted tail can give a version to another write than the lost branch did. The simulation found it, and a folder is now checked against the ledger's own commits.
- **That a shard's id says which branch it is of.** A sibling branch may have forked earlier. Each folder notes its store, range and birth.
- **That ending a fence without the export is always possible.** It set aside every replica, with nobody to refill from.
- **That marks should wait for the tick.** They cost keepers nothing, so they go at once.
- The first image of the state left out each shard's confirmed commit, so a restored member answered repeats differently. Ported tests found that, and a repeated claim that was acknowledged before its store held it.
