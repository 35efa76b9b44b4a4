# Rounds that go straight to the members

**Decided:** a node of a large cluster sends its rounds to four of the five members while they offer room, and through its relays otherwise.

## The problem

On [48 machines of one core](slow-relays.md) a snapshot took 9 of the median query's 13 ms: two paces and two round trips, and a relay whose host stops for 20 ms stops seven gateways.
Without a clock the round cannot go, since a gateway that is cut off cannot tell a quiet ledger from a busy one. But the relay can.

## The rules

1. A write is acknowledged only once a majority knows its version. A round serves only queries that arrived before it began, and returns a version only once a majority knows it. None of that changed, so the routes may mix and race.
2. Each member counts its requests against 2,500 a second a core. It invites 4% more of the nodes every 100 ms while it is under 85% of that, and fewer once its pace passes 8 ms or its cores are 75% busy (`RoomForRounds`). Relays pass the offer on.
3. Each node has a random rank, so the same nodes stay invited, and keep their feeds. An offer that was only on or off would move all nodes at once, and the load with them.
4. A direct round that takes 100 ms longer than three of the quickest is raced by one through a relay, and the node then stays away for 1 to 64 s (`RoundRouter`). That limit does not follow the usual round, so members that are slow for everybody [get less work](ledger-under-load.md).
5. Two of the four are asked for the feed's tail, so that any three answers include one.
6. A member that fails, or owes a node four answers, is asked last.
7. A member or relay with four cores allows a round every 3 ms, and a smaller one every 6.

## The run on 48 machines

**The question.** With five members of eight cores, do 43 machines of one core hold 15,000 queries a second at a p99 of 40 ms, and what does each change gain? Do the supplied balancer files carry that rate from a cold start?
One machine cannot say: its packets cost a tenth as much, and its cores are not taken away by other tenants. 48 is the smallest cluster of such machines that has both relays and the cores for that rate.

**The answer.** Direct rounds take about 5 ms off the median. But **the p99 over ten minutes was 81 ms, so the target of 40 is missed,** on hosts that were much harsher than in earlier runs.

The cluster had 37 gateways with replicas and six relays of one core, five members of eight, TLS, 60 million edges and 5% writes. Three drivers of eight cores each sent to all gateways, fewest in hand first.
A patch that was never committed switched variants while it ran, and timed each snapshot. Seed 51 was for tuning, and seed 67, on a new load, for the figures. Times are in ms.

### Ten minutes

| p50, p99, p99.9 | Writes' p50, p99 | Of 9 million queries | Each driver's p99 |
|---|---|---|---|
| 10.6, 81, 279 | 73, 301 | 1,653 refused, one timed out, none wrong | 71, 85, 88 |

| Time that the host took | |
|---|---|
| Gateways | 7% at the median. The worst five lost 14, 15, 18, 24 and 42%. |
| Members | 6, 12, 15, 21 and 54% |
| Drivers | 8 to 10% |

- **In 15 of the 20 half minutes the p99 was 44 to 67.** The three worst gateways still got 150 to 270 queries a second, where the best got 540, and their waits for a snapshot had a p99 of 54 to over 200. That is 4% of the traffic. Each of a driver's loops has about 25 requests in hand for 37 gateways, so a slow gateway often has none, and ties with the quick ones.
- **All copies wore out and were rebuilt during the run,** about 13 minutes after they first served. That took 94 to 120 s. While the new copy was passed round, the p99 was 204, and nearly all refusals fell there. The wear is a quarter of a copy's size, so a copy of 300 million edges should last five times as long.
- One minute, just before that rebuild, had 108 and 146. We did not find why.
- In the last half minute three members lost half of their cores at once, and the p50 was 25. Asking one more hides one slow member, and the fifth replaces another, but no choice hides three.
- The median gateway was 71% busy. Its loop had 33% of the core, and the tunnel 26%. Young collections stopped it for 12 to 24 ms every 7 s.

### What each change gains

Steps of 17 s at 15,000 a second, in turn. Each figure is one step.

| Seed 51 | p50 | p99 | The median gateway's wait for a snapshot: p50; p99 | Its core, % |
|---|---|---|---|---|
| Through relays | 19.2, 18.3 | 73, 80 | 12.7, 12.1; 40, 31 | 56 to 59 |
| Direct, asking three | 14.7, 13.2 | 59, 57 | 10.0, 8.7; 33, 23 | 61 to 62 |
| Direct, asking four | 14.5, 16.5, 18.3, 11.6 | 54, 71, 82, 59 | 9.2, 9.7, 11.2, 6.5; 24, 26, 33, 14 | 58 to 65 |
| And a pace of 3, not 6 | 15.1, 10.5 | 59, 53 | 7.7, 5.2; 21, 14 | 69 |
| And no pace | 12.8, 12.5, 14.8 | 57, 57, 65 | 5.7, 5.7, 8.9; 29, 26, 30 | 69 to 75 |

| Seed 67 | | | | |
|---|---|---|---|---|
| Through relays | 14.7 | 68 | 10.8; 27 | 64 |
| Direct, with a pace of 6 | 10.6, 10.7 | 53, 59 | 6.3, 6.9; 17, 22 | 69 to 70 |
| **As kept:** a pace of 3, or 6 while the core is 85% busy | 10.4, 10.2, 8.8 | 63, 65, 55 | 5.7, 6.3, 5.3; 21, 24, 22 | 67 to 73 |

- **Only the route is a clear gain.** It costs a gateway 4 to 9% of its core. The fourth question and the brisker pace are within the hosts' noise at the p99. The pace gains about 1 ms at the median, and stays because a gateway of a larger cluster has the time to spare.
- **The floor** is a round trip of 2 ms and half a pace, or 3.5. Gateways on good hosts waited 4.6 to 5.2. A round took 4.4 questions, since about one in five must tell a member a version or ask again for the tail.
- The slowest member was mostly left out: it was 11% busy, and the others 21 to 30%.
- **A driver's own host matters as much as the cluster.** In one step, drivers that lost 40, 1 and 8% had a p99 of 100, 58 and 59. We added three drivers after the tuning, and used those. No machine of the cluster was replaced.

Later steps of 15 s fell in a worse time, in which two to four members lost a third or more.

| | p50 | p99 | Time that the drivers lost, % |
|---|---|---|---|
| Default | 43, 11.9, 14.8 | 279, 76, 109 | 11 to 49; 4 to 6; 4 to 24 |
| Through relays | 19.3 | 99 | 1 to 8 |
| Equal shares | 36 | 277 | 22 to 51 |
| Equal shares, through relays | 29 | 220 | 24 to 28 |
| [Snapshots reused](reused-snapshots.md) for 50 | 19.7 | 279 | 37 to 51 |
| Reused, with equal shares | 4.4 | 259 | 14 to 22 |
| Requests in hand times the square of a gateway's recent time | 27, 17.7 | 168, 262 | 35 to 44; 5 |
| That, and reused | 5.7 | **40.2** | 25 to 30 |

With equal shares there were also 200 to 600 refusals in every 100,000 queries. The last row is the best step of the run, and suggests that a balancer which weighs recent times is the next thing to try. But it is one step, the row above it shows no gain, and the supplied balancers have no such rule. So the driver was not changed.

### Faults

One run of 85 s at 15,000 a second. No answer was wrong, and no acknowledged write was missing. Before the faults, each second's p99 was 77 to 116.

| Fault | Each second's p99 | Queries | Writes |
|---|---|---|---|
| A gateway with replicas is killed | No change | None failed. The drivers sent 30 again in the whole run. | Three lost their connection |
| The ledger's leader is killed | 223 once, then 94 to 190 | 53 refused | The slowest took under 3 s, but for one that timed out |

The p99 did not return to its earlier range in the remaining 50 s, in which the leader was started again. With it gone, the member that lost half of its cores could no longer be left out.

### The balancers

Each ran on a machine of eight cores, and got its full rate from its first second. Answers average 15 KB.

| | Result |
|---|---|
| One HAProxy or one nginx, at 15,000 a second | **Both collapsed.** So did HAProxy with `maxconn 32` for each gateway. |
| Three HAProxy, as supplied, at 5,000 each | The one on a good host had a p50 of 16 to 18 and a p99 of 104 to 112, and was half busy. One that lost 20% answered everything, with a p50 of 800. One that lost 60% gave no result. |
| Three nginx, as it was | p99 152 and 219 on the good host, and 1,200 to 2,500 on the others. Two requests failed. |
| Three nginx, with a shared `zone` and more idle connections (kept) | p99 71 and 109 on the good host, and 100 to 1,300 on the others. None failed. |

At 5,000 a second HAProxy and the tunnel take four cores, so one such machine cannot carry 15,000, whatever its file says. We had guessed that handshakes to the gateways caused the collapse, but bounding them changed nothing.
The storm is on the other side: a driver with a backlog sends requests that have almost no time left, closes each connection when it runs out, and so opened 13,000 a second. The same probably deepened an overload before the copies served, in which nearly all queries timed out and few were refused.

### Mistakes

- `bench load --part` began each part at the first gateway, so a few took all loads, and 60 million edges took over three minutes. Parts now begin at different gateways; that has not been timed.
- One driver began its queries while two others were still loading, and had 69 answers with too few rows in its first four seconds.
- The simulation's storms did not catch a planted round that takes two of four answers for a majority, since the leader's news nearly always reaches every member. `ReadRoundTest` does.

## The fault checker

`hindsight faults --features rounds --relays 3 --seed 6701` first ran on three cores that others' builds were also using. No answer was wrong, but ten refusals took over a second, and those that it listed came before the first fault. The same command kept every promise on a machine of eight idle cores, and so did seed 6702 with `reuse`, tokens and rights.
An upgrade from 0.5.0 with relays (seed 6703, on the crowded cores) had one such refusal, of 1.2 s, while every node still ran 0.5.0. It kept the other promises. The simulation passed 300 further storms with both routes.

## For a run on 1,000 machines

```sh
W="--edges 300M --seed 71"
# hosts has a line "HOST ZONE cores=1" for each machine, and "cores=8" for five, in at least three zones.
hindsight cluster init --hosts hosts --out config $(hindsight bench stores $W) \
  --shards-of literature=4 --shards-of reports=2 --shards-of assays=2
hindsight node --config cluster.json --name NAME --data DIR                 # on each machine
hindsight bench prepare $W --draws 3000000 prepared                         # on each of N drivers
hindsight bench load $W --url $GATEWAYS --part I/N
hindsight bench ladder $W --url $GATEWAYS --draws 3000000 --prepared prepared --connections $((3400 / N)) \
  --rates $((15000 / N)) --step 600s --timeout 3s --start-at EPOCH_SECONDS --out steps
hindsight bench merge */steps/1.json
```

- Send no query until every part has loaded, and little traffic until every gateway shows `hindsight_copy_bytes`. An overload at that time stretched the build from 20 s to 160. Then allow three minutes of traffic for the compilers. A driver needs 25 s to reach its `--start-at`.
- Record the time that each machine's host takes, from `/proc/stat`, on drivers too. Start spare drivers. Machines of eight cores lost far more than those of one, and it changed by the minute.
- Compare `hindsight_ledger_direct_rounds_total` with `hindsight_ledger_relayed_rounds_total`. With 852 gateways nearly every query, forward and write has its own round. A member is asked for about 0.9 of them, and stops inviting at 17,000 a second, so the overflow should begin at about the target's rate. **It has run only in `RoomForRoundsTest`.** A request cost a member 0.35 ms here, so six of its eight cores may be what limits it first.
- Each direct node keeps a connection to each member, and one more for its feed.
- At 18 queries a second a gateway is nearly idle, so its host should disturb it less than here. But fewest in hand then means equal shares.
