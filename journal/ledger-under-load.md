# A slow ledger must get less work, not more

**Problem.** On 211 one-core machines, pausing the leader for 8 s filled the members' cores, elections recurred for over 20 s,
and 22% of writes failed. With no fault the leader was 97% busy at 1,200 writes a second.

## Reproducing it

`LedgerLoad` with five members on one core, six relays on another, and 101 clients in one process: 10,000 snapshots and 1,200 commits
a second, first compiler tier only. Packets could not be delayed on this machine, so the members were starved instead, by busy loops on their core.
The leader was paused for 8 s. One run each, of about 16 s. "Before" is 4eee045's parent, and "after" is 27975a2.

| Busy loops | Before | After |
|---|---|---|
| 3 | 2,327 commits and 41,925 failed requests in 37 s, when it was stopped | no failure, one election; slowest write 1.7 s |
| 5 | no commit in 32 s | no failure, one election; slowest write 3.5 s |

In those runs, with ZGC, the old code had collapsed before the pause. With the serial collector and three loops it held until the pause, and then had four elections.
With five loops each member has under a tenth of a core, and the 2 s are missed.

## Three loops that fed themselves

We suspected only the first. They were removed together, so their shares are not known.

| Loop | Now |
|---|---|
| Each write was offered to member after member, every 25 to 250 ms, by both its gateway and its relay. | One `Courier` for all of a node's commands. It looks for the leader with empty bunches, and repeats a command only to another node that has said it takes them. |
| A gateway whose relays took 30 ms read from the members, which slowed the relays' rounds, which sent more gateways. | It waits 300 ms. Every hedge also adds twice the usual round time, so it fires for one slow node and not for a slow ledger. |
| A replica asked the leader whenever a query outran a commit's hint, which a slow network makes common. | Any member is asked, by all replicas together 1,000 times a second at most. This one comes from reading the code: the program above has no replicas. |

The second needs no fault. At 300 commits a second, with the members on two cores and no busy loop:

| | Leader's packets a second | Followers' | Commit p50 / p99, ms | Snapshot p50 / p99, ms |
|---|---|---|---|---|
| Before | 7,861 | 3,916 to 5,188 | 166 / 486 | 58 / 369 |
| After | 3,922 | 1,514 to 2,440 | 25 / 51 | 23 / 53 |

## The leader's cost

The same, with no snapshots. Packets are TCP segments both ways.

| Commits a second | 300 | 1,000 | 3,000 |
|---|---|---|---|
| Before: packets, share of a core | | 3,594, 53% | 3,510, 54% |
| After | 4,128, 55% | 3,305, 54% | 3,290, 51% |

**We had guessed that commands filled the real leader. While relays work they do not, and did not before.** What is left is Raft: 16 packets and
about 4 ms of cold code for each entry with five members, whatever it holds. So entries are now spaced by four round trips where those are slow, which loopback cannot show.
We take the rest of the real leader's load to be reads and look-ups, which now avoid it; that was not measured. With 3,000 commits and the snapshots together the
clients' process was the limit, before and after.

The first version had 4,999 packets at 1,000 a second. A gateway that had once passed over a cold relay never returned, because
its search ended whenever nothing waited. The simulation's gateways were too busy to show it. The "after" figures for 3,000 a second, and for 300 with snapshots, predate that fix.

## Election timing

Ratis's follower sleeps for a random timeout and then stands if it has heard nothing for as long, so it notices after one to two timeouts. The leader
steps down after the longest timeout without a majority's replies. Both come from the same two settings, fixed at the start. With 2 s for a write, that leaves
450 to 650 ms, up from 300 to 500. The slowest write in twelve pauses and kills was 1.5 s, where it had been 1.3.

A longer patience in our own gate was not built: a leader that had stalled would still depose itself. So a stall of over half a second still
causes an election. What a member can find waiting is now bounded, at about one round and four bunches for each client, so the election does not cause the next.

## Members serve relays, not nodes

**Problem.** On 984 machines the first queries brought the ledger down. Reading the code, every node had five ways to the members:

| Message | Went to members | Now |
|---|---|---|
| Waits for a new layout, one or two a node | always | A relay shares one request among its nodes. |
| Replicas' look-ups of commits | always | A relay answers from the links that its catalog has followed. Polls and older links pass through it. |
| A first catalog, or one after a gap | always | The relay sends it. |
| Snapshot rounds | when two relays took 315 ms | Only when all three of its relays are silent. |
| Commits, reports and incarnations | when three relays were slow, or had no leader for a second | The same |

Status is asked only by members and `cluster` commands. Polls still grow with the copies, at one for each in 10 s, because only a member knows the floor that goes with a last commit.
Relays' rounds were also paced for one machine, at 6,700 a second in all; that is now 2,000, which costs 9 ms at the median with 27 relays.

**Slow and dead look alike**, so the way round is kept but rationed. A relay that answers a ping is believed, and total silence must last 0.2 s for each relay in the cluster: the more nodes a mistake would
send to the members, the longer each waits. With one or two relays nothing is rationed. With three, all paused, queries stalled for 1.8 s, and 0.7 s when all were killed; none failed.
The price is a node whose relays all answer it and are all cut off from the ledger: it now fails. We did not build random direct probes for that, since a long outage of the ledger would again leave every node connected to it.

`LedgerLoad` with TLS, 450 gateways, 500 replica nodes, 1,500 snapshots and 150 commits a second, for 90 s from cold. Five members shared one core; the clients and 27 relays, nine to a process, shared three.
The machine was crowded. One run each:

| | Commits | Snapshots | Failed | A member's sockets and pipes |
|---|---|---|---|---|
| Before (74ff5b2) | 0 | 537 | 41,123 | 925 to 979 |
| After | all 13,505 | all 135,057 | 0 | 47 |

The backlog took 19 s to clear, and there was one election. Two earlier runs of the new code, with all relays on one core and the first compiler tier only, were worse. With 27 relays a fifth of the requests failed and members had 250 sockets;
with 9, most failed and members had 650. **Relays that are starved for long enough still send their nodes to the members.** The old code committed nothing in the setting with 9 either.

`hindsight faults` kept every promise that it tested with one, two and three relays (seeds 6002, 6003 and 6001; 16 minutes of kills, pauses, partitions and changes). **Seed 6004, with four relays and every kind of fault, has no clean run.**
The first failed only its backups, which had inherited another cluster's token. The second was killed when the machine ran out of memory. The third, on 0f2222e, broke Prompt, Quick and Recovers in its first episode, while the whole machine
was stalled for memory; it went on as that ended, and the first run had recovered from the same episode in 12 s. The first and third had no wrong answer or lost write.

A node first used four relays. The simulation showed that with no leader, the fourth still held a write when its 6 s ran out, so "not applied" became "unknown".

## Found on the way

`RandomFaultsTest` failed at seed 242 once replicas polled less. The cause was older: a dead process's late `Incarnate` had ended its successor's
life, and writes were refused until that replica's next periodic report. It now reports at the first refused write.
