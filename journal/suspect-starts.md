# Starting a ledger member whose disk may have been rolled back

*Superseded for cold starts by [the kept log](kept-log.md).*

**Problem.** Raft assumes that a member remembers its log, term and vote. One restored from an old copy
remembers none of them and cannot tell. An earlier trial with plain Ratis lost 100 acknowledged writes that way.

## Options

None of the first three was built here; they were ruled out on their properties.

| Option | Why not |
|---|---|
| Rejoin under a new peer id | Needs a live majority, so it cannot do a cold start. |
| Join as a listener and be promoted | The same, and a member must be demoted before it can start. |
| Refuse votes in a gRPC interceptor | A second port with its own TLS, a second Netty, and about 12 s to warm up. |
| **Carry Ratis' three calls over the nodes' network, behind a gate** | Chosen: every vote and append passes through our code, in both directions. |

The transport is two classes. Three fresh member processes answer 1.7 to 2.1 s after they are launched on a
lightly loaded machine, JVM start included.

## The rule

Warm and cold starts turned out to be one question: ask a majority's worth of *other* members, after this
start, for their term and last log entry. They include a member of every majority that this one was ever in.

- Follow no leader below their highest term, and vote only above it.
- If they are all trusted, leave elections to them. If not, vote only for a log as good as the best of theirs.
- Write a barrier entry and wait until it is applied here. That one step is both "caught up" and the read barrier.

## Holes found on the way

By reasoning, with five members only:

- **A vote from a former life.** A votes for C, restarts, is let in by three members that have not heard of that election,
  and votes for D in the same term. So a candidate re-checks, with each vote, that all its voters are still in the life that voted.
- **An acknowledgement from a former life.** In a cold start of four, the absent fifth may be a leader that still counts what a wiped
  member once acknowledged, and needs only one more. So the four first fence off their term.

In Ratis' source:

- A leader's match index never falls, so it can loop for ever on a follower whose log went backwards. `setSnapshotIndex` is the one call that lowers it.
- A candidate ignores votes from empty logs, which would block a rebuild. The gate is stricter, so the field is removed from replies.
- Its list of members on disk has no checksum. It is deleted at each start.

By `damageToAnyFileIsRepaired`, which flips, cuts and deletes each kind of file. We had guessed that Ratis either opens a folder correctly or throws:

- With the log cut to before the snapshot, it started, then refused every append for good ("gap between entries 324 and 6").
  The start now checks that log and snapshot meet.
- With a damaged `.md5` file, it started as if it had no snapshot and then failed to take any. Those files are deleted at each start.

By thinking about self-repair: if damage empties a folder, then damage everywhere would quietly make a new, empty ledger. So a
member that set its folder aside says so, and a ledger with too many empty or damaged members waits for an operator.
Three folders wiped by hand still look like a first start. Only replicas know better, so the ledger stops answering once a
majority of some shard reports a commit that it lacks. Until they do, it answers as an empty ledger.

## Checked

A real cluster of 14 processes, six clients writing across two stores and four reading back the last acknowledged
write, on a machine at load average 45 to 68. Of 99,383 acknowledged writes none was lost or torn, and no read was stale.

| Fault | Slowest query | Slowest write | Errors |
|---|---|---|---|
| none | 45 ms | 67 ms | 0 |
| SIGSTOP leader / follower | 34 / 41 ms | 1,008 / 296 ms | 0 |
| SIGKILL leader | 55 ms | 787 ms | 0 |
| wipe leader / follower | 58 / 28 ms | 518 / 69 ms | 0 |
| roll back leader / follower | 100 / 55 ms | 1,005 / 64 ms | 0 |
| flip a log byte, leader / follower | 68 / 50 ms | 1,025 / 74 ms | 0 |
| SIGSTOP leader for 90 s, then SIGKILL the next | 140 ms | 757 ms | 0 |
| SIGKILL all three; the same with the leader wiped | 4.1 s | 11.9 s | only `LEDGER_UNREACHABLE` |

The query times are whole HTTP requests on an overloaded machine, so they bound the ledger's part from above.
`LedgerChurnTest` also passed 120 random faults with three members and 100 with five.
A shorter run after the last change to retries gave the same result on 19,295 writes, with slowest queries of 17 to 130 ms and
writes resuming within 1.5 s. Override and rebuild (two folders wiped, then all three, with a store added online) were each run once on that kind of cluster, and kept every triple.
