# A leader that is too slow, and one that is dropped too soon

Raft asks one thing of a leader: that its heartbeats arrive. That went wrong both ways. "Before" is 74ff5b2.
All runs shared a busy machine, and every figure is from one run.

## A frozen disk kept the post

**Problem.** Fault seed 4055 froze the leader's disk for up to 4 s at a time. Ratis commits no further than the leader has itself synced, even
when a majority of followers has the entry, and its heartbeats need no disk. So every write waited, and four conditional updates ran out of time.

| Option | Why not |
|---|---|
| Fall silent when a sync is late | With one busy disk under all members, each leader in turn would. Followers also take up to 1.3 s to notice. Kept for a log that has failed. |
| Step down | The same, and the member may win the post back. |
| Commit without the leader's own sync | A change inside Ratis, and no help on a slow network. |
| **Compare waits, and hand over to a far better member** | Chosen. The others were not built. |

Members ask each other for their waits ten times a second. The leader needs no disk to hand over: the successor's election is an ordinary one, less
the trial vote, and the old leader drops its role in memory before it blocks on recording the new term. Timers thus decide only when
an election is held, and the start gate checks every vote as before.

Three members under `LedgerLoad`, at 1,500 commits a second for 45 s, on ext4 images frozen with `fsfreeze`. "After" is 5fea3f5 in the first row and 4961b92 in the rest.

| Fault | Before: new terms, slowest write | After |
|---|---|---|
| The leader's disk frozen five times for 4 s | 0, 4.4 s | 5, 0.8 s |
| One disk under all, frozen for 0.1 to 1.5 s with gaps of up to 0.5 s | 10, 5.6 s | 0, 1.5 s |
| Each disk frozen like that, independently | 5, 6.0 s and 876 failures | 1, 3.1 s |
| One disk under all, kept busy by `dd` | 0, 0.16 s | 0, 0.16 s |
| The leader's disk filled twice | 2, 0.9 s | 2, 1.0 s |

We had feared that handing over would cause election storms on slow disks. **The old code had them already:** a leader stepped down when its followers' syncs
took 650 ms. A follower that says it is at work on a request now counts as having replied.

In the last two rows the three members together used 0.05 and 0.08 cores more than before, with the first compiler tier only.

Whole clusters under `hindsight faults`, with a temporary change that aimed each fault at the leader. The longest gap between writes:

| Fault | Before | After |
|---|---|---|
| `slow-disk` | 3.8 to 4.0 s; 21 updates failed | 0.6 to 0.7 s; none |
| `one-way`, in either direction | 0.6 and 0.9 s | 0.7 to 1.1 s |
| `loss` | 0.2 s | 0.2 to 0.5 s |
| `delay` of 300 to 450 ms each way, or a multiple | 0.9 to 2.9 s in 8 episodes | 0.6 to 1.6 s in 13 |
| `slow-disk` on a follower instead | not run | 0.2 s at most |

The first version left delays at up to 2.1 s, and the second, which asked the successor early, at up to 2.6 s. The slow leader's rare heartbeats had made its successor a candidate,
and a candidate refuses to be told to stand. The request is now repeated every 100 ms.

One run had three nodes with every role, and their log files on the frozen disks. Sampling for threads blocked on the disk found no event loop. The thread that now
writes the log was blocked in three freezes; before, that would have been whichever thread logged. Reading the code found one more hole: a frozen follower
went on telling replicas that there was no newer layout.

## Three leaders in three seconds, then nothing

**Problem.** On 240 one-core machines, pausing the leader for 8 s led to three leaders, and writes stalled until the pause ended.
We had suspected the herd of commands, or that trial votes and leader stickiness were off. Both are on, and the extra elections came before any command. Ratis' log, from starved members, showed two causes:

- **A new leader is silent while it starts.** That code has never run in its process, and took 0.52 s. Its voters wait 0.45 to 0.65 s, and
  know no leader to stick to. They now wait up to 2 s for a member that answers that it leads.
- **Stepping down can lock a member for 5 s.** Ratis holds its server lock while it waits that long for its appenders, and an appender that has heard of a higher term
  wants the same lock. The member can then neither vote nor follow. With one of five paused, two such members leave no majority. The sender now reports the term without the lock.
  Of twelve leaders deposed by all four followers at once, ten locked up before, and none after.

A third came from reading Ratis: a candidate answers a rival only once its own round has ended, which waited for the paused member. That wait now ends with the candidacy.

Five members and some busy loops on one core, 750 commits and 3,000 snapshots a second, first compiler tier only, and four pauses of 8 s:

| Busy loops | Before: new terms, failed writes, slowest write | After |
|---|---|---|
| 4 | 4, 0, 2.0 s; and 4, 0, 2.7 s | 4, 0, 2.5 s |
| 10 | 5, 0, 3.0 s; and 7, 336, 6.1 s | 5, 0, 4.8 s; and 4, 0, 3.5 s |
| 16 | 8, 2,158, 6.0 s | 4, 0, 4.0 s; and 4, 0, 5.3 s |
| 24 | 8, 3,334, 6.0 s | 5, 0, 5.7 s |

The machine's other load varied; in the first two rows the last run of each side ran at the same time. "After" is 5fea3f5, but 4961b92 for the 4.0 and 5.7 s.
A fifth term is now a split vote, not a second leader. Members this starved still miss the 2 s. That the 240 machines met the same two causes is an inference from the symptoms.

## Left as it is

- A leader's first start is still cold: with ten busy loops it took 0.6 to 0.9 s, and a second one under 0.1 s. Rehearsing it was not tried.
- After a split vote, a candidate still waits out its round for a paused voter.
- An election had to fit the voters' syncs into 0.65 s; see [the bug](bugs/no-election-on-slow-disks.md).
