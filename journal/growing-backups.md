# Growing backups, and a standby whose position is in its ledger

## The problem

A backup was always whole, so a lost site lost hours, and a delete of 1,023 triples could not be undone: it was no bulk write, so no state was kept.

## The folder

| Option | Against | Built |
|---|---|---|
| A file for each second | 86,400 files a day | No |
| Append gzip members, and take a torn end for the end | A cut copy would restore an older version, and say nothing | No |
| Append gzip members, and replace a small head that names their end | Two more syncs a second | Yes |

Each member names the versions that it spans, so a missing file shows. The base stays where 0.3.0 had it, for programs that read `data.nq.gz`.

A cluster has no name. Its eras serve as one, since each has 32 random bits. They also show a cluster that was put back from old disks and has used the same versions again, which a name would not. So the feed says its era, and a backup looks at the history whenever that changes.

A restore must be one write. Sending the base through the gateway's patch reader would parse it on one thread and spool all of it, so the command merges: only base quads whose hash a change has named wait on disk.

## The standby

| Where its position is kept | Against | Built |
|---|---|---|
| In a file of the follower | Not atomic with the data, and the cluster cannot refuse anyone | No |
| In idempotency keys | They expire, and cannot stop a stale follower's next step | No |
| In a quad | Readers would see it | No |
| In a setting that the commit itself compares and sets | A new ledger rule | Yes |

That one rule gives exactly-once steps, refusal of other writers and fencing after a promotion, with no lease. Keys follow their quads in a second step, since a key without its write would lose a repeat. The state says whether they are due, and `promote DIR` adds them.

**A wrong guess.** `H released` was first read as "this store was emptied". The feed also says it when a shorter prefix takes a longer one's place, so the standby would have emptied a full store. It now infers no emptying, and replaces everything from the backup if a name has really lost its home.

## Cost

Three cores of a shared machine ran the driver, the backup and one node, with the stand-in at 2 million edges, 5,000 queries and 250 writes a second. Three cores do not reach 15,000.

| | |
|---|---|
| The node, in all | 1.55 cores |
| `backup --follow` | 0.010 cores |
| The feed, by sending the same 90 requests again to the idle node | 0.007 cores |
| Both, of the node | 1.1% |
| The oldest that the head was, in 140 looks | 0.99 s |
| Changes on disk | 1.5 MB for 13.2 MB of text, in 90 s |

The lag is the period of polling, and was not worth shortening. `promote` took 0.9 s, with its start-up, on a standby that was up to date.

On a quiet machine of 32 cores (fe3c7925), a default cluster with 10 million edges served 15,000 queries a second for 15 s with `backup --follow` and then without, twice. It took 0.479 against 0.443 ms of CPU a query, and 0.502 against 0.481.
That is 8% and 4% more, so the aim of under 5% is not shown; a run without it just before, still warming up, took 0.557. The backup's own process took 0.02 to 0.03 cores, and it was at most 1.1 s behind. Queries' p99 rose from 5.3 ms to 7.3 and 8.0.

**That measurement was unfair.** To see the lag, it started one JVM after another, and only in the runs with a backup. Those also came first, on a cluster that was still warming up. So we profiled three nodes on four shared cores, at 700 writes and 1,000 queries a second, twice for 30 s:

| | Cores |
|---|---|
| The servers' code for the stream, with the ledger's notes | 0.007 and 0.005 |
| `backup --follow`, the whole process | 0.021 and 0.018 |

Both go with writes, and not with queries. They are 0.4% of the 6.6 cores that 15,000 queries a second took above, so nothing was changed. Pausing the backup for four spans of 4 s within one run, at 2,500 queries a second, showed only the warming: the spans with it took 3% more than the next without, and 1.5% less when each pause is held against both its neighbours. That has yet to be repeated at 15,000.

## A hung gateway

It held a backup up for two minutes, and a standby's follower for ever, since a load had no limit. A health probe would reach another gateway through a balancer, and a short fixed limit would starve a cluster that is only slow. So the limit begins at 3 s for the feed and 15 s for the standby, and triples for a path each time that it passes. A load gets more by its size, and a body by the time that it has taken.

## What an independent test found

Two clusters of three nodes ran for 130 s under 1,398 writes of all kinds, with a backup and two followers killed or paused every few seconds, and seven faults of nodes. All 286 exports of the standby, at 47 versions, and six restores equalled a replay of the feed, and none of 830 repeated writes applied twice. A run after the fixes, with 1,098 writes, 209 exports and five faults, held too. The bugs were elsewhere:

| What happened | Now |
|---|---|
| `drop-store` emptied part of a standby, which still said that it was exact. `salvage` emptied a store, and its load was then refused. | The ledger refuses both. |
| A standby followed a backup of one store, which emptied the others. | Refused. |
| A signed-on caller whose group lost a store went on saving the rest, as a backup of all. | `all-stores=true` fails the feed. |
| A backup went on growing after its base or an earlier file had been deleted. | The head has the earlier files' length, each round checks, and a new base is taken. |
| One damaged base hid all earlier ones. A damaged head stopped every standby for good, even after a new base. | Readers pass over them. |
| A follower kept the manifest of a folder that had been replaced, and waited for ever. | It is known by its checksums. |
| Of two followers that started together, one exited. | It follows too. |
| A killed follower left its data in the temporary folder. | The file has no name. |

## Not done

- Old changes are removed only [on request](backup-retention.md). A replacement of a store costs the backup twice that store's size.
