# The first seconds of traffic

**Decisions.** A loop counts as cold for its first 30 s of traffic, and not of its life. Its queue is borne for as long as it keeps getting faster. The ages of the ledger's members say whether a whole cluster is starting.

## The problems

At 10 million edges, a cluster refused 4,511 of 30,000 queries in the first 7 s after its first load. A restarted gateway refused 1,985, all in its fifth second. A temporary build logged which rule gave each refusal.

- **After a first load, the loop counted as warm.** A new loop may have a long queue for 4 s, and a warm one for 0.2 s when traffic rises. The 30 s between the two ran from its first request, which was the load's.
- **After a restart, its patience ended just as it had caught up.** It served 1,009, 1,583, 1,427 and 1,930 queries in its first four seconds, of 2,000 offered. Then it refused its whole backlog.
- **A restarted cluster replayed until 28 s only if the ledger took over a second to answer.** A gateway whose own start was as slow as the election took itself for the only new node.
- **The first second's estimates were too high.** A loop that had timed its first requests at 5 ms each foresaw a wait of 2 s, which is the most for any queue. Those requests waited for about 1.3 s. A cold loop's limit is now 4 s, where the estimate rests on measured costs.
- **On a busy machine the replay refused itself.** Its `timeout` is a second, so a cold loop took four replays at a time. The other clients asked again every 5 ms. In one run the loops still went by their first guess after 6 s, so neither had ended 512 requests. A refused replay now waits for 0.1 s.

## Options

| Option | Why, or why not |
|---|---|
| More patience for every new loop | A loop that stays too slow would keep a queue of 2 s for longer, and a client with few connections would build a longer one. |
| Renew the patience while more requests are let in each second | A form is judged twice, and a full pool hides the rate. |
| **Renew it while the queue's own estimate of a request's cost falls by a tenth** | Chosen. The first second's estimate is left out, since it can be far too hopeful. |
| Have the ledger say how long it has led | A new message, and a leader's own restart would look the same. |
| **Ask the members for their ages** | Chosen. Every node's report already has its age. |

The members first had half a second to answer. On a busy machine a lone gateway then took its cluster for a new one, most likely for a late answer, and was ready after 28 s. They now have 3 s.

## Figures

`bench restart --edges 10M`, with three nodes, one gateway and the driver on five cores of a very busy machine. Every answer was checked. These are single runs, and the changes were not measured apart.

| Refused | Before, at 1,500 a second | After, at 1,500 | After, at 1,100 |
|---|---:|---:|---:|
| 35 s after a first load | 2,097 of 22,273 | **3,519 of 22,359** | Not run |
| The only gateway is killed | 0 | 0 | 0 |
| The whole cluster is stopped | 0 | 0 | 0 |
| The peak, measured afterwards | 2,217 | 2,256 | 2,854 |

**So no gain is shown on a real cluster, and a first start still misses its target.** At two thirds of the peak, the new build refused nothing for 7 s and then shed its backlog. The old one refused from its first second. The two rules for a cold loop are shown only in `BriefWorkTest`, in virtual time.

On three cores at 80% of the peak, the JVM's own thresholds for its optimising compiler did better than the sixfold ones of a small local cluster. A killed gateway refused 1,102 against 4,689, and a stopped cluster 4,254 against 12,681. That was one pair, so the thresholds stay.
