# Release 0.6.0 on 48 and 484 machines, on the way to a thousand

**Decided:** a balancer's threads share their counts, and a gateway refuses a proxy's queue sooner when it has only a small share of it. The members' room for rounds stays as it was.

**The answer.** 48 machines held 15,000 queries a second for ten minutes at a p99 of 38.7 ms, which meets the target. **1,000 machines were not to be had:** 500 was the most on offer, drivers included. 484 held the rate at a p99 of 67, which misses it. No answer was wrong, and no acknowledged write was missing.

## The questions

**First, on 48 machines.** The [last run](direct-rounds.md#the-run-on-48-machines) had a p99 of 81 ms, and blamed the hosts without a control. How much of the tail does a query that reads nothing have, on the same machines at the same rate? Does a balancer for each zone, whose loops share their counts, bring the rest under 40? And does a gateway of 4 GB build and hold this release's copy of 300 million edges? One machine has neither such hosts nor the cost of their packets.

**Then, on 1,000.** Do the default settings hold 15,000 queries a second for ten minutes at a p99 of 40 ms, and return to it within 60 s of each kind of failure and of a lost zone? What is the goodput, and is the excess refused? The tree for loads, the spreading of copies and the overflow to relays have only been simulated at that size, and no smaller cluster gives each gateway as few as four connections.

[The figures](../docs/figures.md#several-machines) have the commands. Both runs had 300 million edges and seed 8101, and each figure is one run. Times are in ms.

## 48 machines

The servers were 9150e424b with the first of the two changes to refusals below. The load took 170 s. One gateway built the copy with others' help in 73 s, where 0.4.0 had taken 337, and all 37 had it 2.6 minutes after the load. No copy wore out.

| At 15,000 a second, in steps of 17 to 22 s | p50 | p99 |
|---|---|---|
| The first 100 s at this rate, a driver for each zone | 11.0, 10.8, 10.0, 8.9 | 50, 49, 42, 40 |
| The next two steps | 9.1, 8.8 | 42, 38 |
| Every driver sends to all gateways | 10.9 | 54 |
| **Ten minutes, a driver for each zone** | **8.2** | **38.7** |
| Every driver sends to all gateways, again | 8.6, 8.4 | 39, 36 |
| Equal shares | 11.1, 10.6 | 117, 132 |
| Snapshots reused for 50 | 3.7 | 25 |
| The control: a query that reads nothing, and no writes | 6.7 | 27 |

- **Two thirds of the tail is there without any work.** It is the round, the network and the hosts.
- **The margin is thin.** The drivers' own p99s were 30, 35 and 50, and 8 of the 20 half minutes were over 40. Ten minutes later, after a large load, the hosts took a fifth of the members and of the drivers. The p99 was then 77, at only 10,000 a second.
- **We guessed that a driver for each zone would be the gain. It showed none.** The shared counts were in every step, so they were not measured by themselves. The last run also had copies that wore out, and other hosts, so we cannot say which of the three took the p99 from 81 to 39.
- Cutting a zone off for 25 s failed no query or write in the other two.

## A queue that no gateway sees

With 3,400 connections over hundreds of gateways, an overload waits in the balancer, and every earlier large run timed out there. `X-Request-Start` was built for that, but the driver did not send it, and its rule wanted 96 queued requests for one loop. At 100 a second those take a second to gather. Two changes followed.

1. Twenty requests suffice once they have waited for 0.25 s.
2. Writes are refused too, if the queue keeps growing while its queries are refused. We had not foreseen that one: with 150 connections on the 48 machines, 1,500 writes a second held nearly all of them.

| 30,000 a second over 150 connections, for 12 s | Served a second | Timed out |
|---|---|---|
| With the first change | 1,660 | 43% |
| With both, twice | 3,370, 3,290 | 6%, 17% |

That case leaves each request 5 ms, and a refusal took most of it, so some still time out.

## 484 machines

The servers were dfc9bbaed: 421 gateways, 36 store machines and 22 relays of one core, and five members of eight. Each of 16 drivers had 26 or 27 gateways to itself. All were ready within a minute, the load took 80 s, and every gateway had its copy 4.3 minutes after that.

| Ten minutes, in thirds | p50 | p99 | Writes' p50 |
|---|---|---|---|
| First | 13.9 | 76 | 111 |
| Second | 12.6 | 64 | 83 |
| Third | 10.9 | 57 | 76 |

The hosts took 5% of the median small machine, and over 10% of 98 of them. They took 4, 4, 11, 14 and 31% of the members, and up to 27% of a driver. The p99 of each ten seconds was between 30 and 122.

**The members set the tail.** Gateways were 18% busy, and all drivers were slow in the same seconds. With 36 queries a second, a gateway shares few rounds, and 92% of them went straight to the members. A member's cores were 36% busy, so it kept inviting. But these machines pass all packets through one thread, and that was 64 to 77% busy. A member that also loses a third of its time has no room left. The worst periods had a p99 of 90 to 130, which fits rounds that waited their 100 ms and then turned to relays. We did not time the rounds themselves.

**Half the room was tried.** The members were restarted in turn under the load, which failed no request, and were told that they had four cores. Three minutes then had a p50 of 13.9, 11.7 and 12.0, and a p99 of 53, 46 and 47, on hosts that took as much as before. That looks better, but it did not alternate with the default, it still misses 40, and it would change the 48 machines' rounds as well. So the default stays. **The next thing to build** is an offer that follows how long rounds take, and not how busy the cores are.

### The failures

These followed the ten minutes, at the same rate. The p99s are those of six seconds.

| Failure | Queries | Writes | p99 |
|---|---|---|---|
| The three machines of a store pause for 2 s | None failed | The store's waited for 2 s | 64, as before it |
| A predicate grows tenfold, by 8.5 million triples in 81 s | 2 refused | None failed | 36 to 145, and 52 from 34 s after its end |
| A zone with two members, the leader among them, is cut off for 40 s | None failed; 505 were sent again | 856 timed out in the first seconds, and 24 were refused at its return | 244 at first, then 58 to 152, and 58 once it was back |
| 80% of the traffic goes to three shapes, for 25 s | None failed. All 381,747 samples were logged. | | 34 |

So the p99 was back in its usual range within 60 s each time, but that range is not under 40. Six learned plans were adopted in the whole run, over all gateways, and there were nine revocations. After the load, 0.6% of queries had another plan than at their previous run. A new driver then saw no change at all, so that was one change of plan, and not flipping.

### Higher rates

| Offered, for 17 s | Answered | p50 | p99 | Refusals' p99 |
|---|---|---|---|---|
| 20,000 | All | 10.8 | 40.2 | |
| 30,000 | All | 20 | 121 | |
| 45,000 | All | 19 | 69 | |
| 60,000 | All | 23 | 108 | |
| 80,000 | 91% | 32 | 241 of those answered | 268 |
| 100,000 | 96% | 26 | 328 of those answered | 377 |
| 130,000 | 35% | | 498 of those answered | 569 |
| 15,000 with snapshots reused for 50, twice | All | 3.5, 3.3 | 32, 27 | |
| 60,000 so | All but one | 4.4 | 125 | |
| 100,000 so | 93% | 6.1 | 975 of those answered | 1,073 |

The last three rows had the members' room halved.

- **No rate had a p99 under 40 with the default settings, so the goal of a goodput of 100,000 is missed.**
- **The excess was refused, and nothing timed out.** Without `--as-proxy` it would wait in the driver, as before.
- The connections run out first. At 100,000, gateways were 46% busy and relays 59%. At 130,000, writes and refusals held most of the connections, so only 45,000 queries a second were served.

## Mistakes

- A driver invents its one-off shapes before it starts, which takes over 40 s on a busy host. Six runs on the 48 machines lost a driver or all three to a start that was too early. Steps with a driver missing are left out above, but for that run at 10,000, in which the zone of the missing driver was cut off.
- The tenfold load on 48 machines therefore ran with no traffic beside it.
