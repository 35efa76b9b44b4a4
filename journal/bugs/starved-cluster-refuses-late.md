# A cold or starved cluster refused some requests late

Status: open, in part. [Work that nobody could foresee](unforeseen-work-is-refused-late.md) is open too.

- **Found by** the fault checker: `faults --seed 3 --duration 110s --nodes 5 --gateways 5 --faults kill,pause` on four cores.
- **How it showed.** 41 of 10,748 refusals took over a second, most of them 9 s.

## Causes

A trace of each slow request showed that a loop had an eighth of a core, and that the late queries needed only 20 to 200 ms of CPU.

| Cause | Fix | Test |
|---|---|---|
| Each queue allowed an eighth of the timeout, and a query passes dozens. New requests overtook it in each. | `Lateness` rations a client that has late requests. | `HeavyBurstTest.aStarvedLoopTakesNoMore...`, `LatenessTest` |
| Before any request had ended, a queue seemed to cost nothing. | A new loop guesses, by its share of a core. | `HeavyBurstTest.aFloodOfUnknownCost...`, `norAreThoseOfItThatAreReadLate` |
| A slow query was weighed after its snapshot, when it was too old. | While slow work waits, the last known catalog is used. Views hear of the query then too. | `CallTest.aHeavyQueryIsJudgedWhileYoung...` |
| A request queued for its loop *before* it was judged, for up to 3 s: as its body came, and as its parameters were read. | It does neither. | `JudgedOnArrivalTest` |
| After 0.4 s a query asked every replica, though all were only busy. | Only silence lifts the budget for hedges. | `BusyReplicaTest` |
| A replica ended a page after 5 ms, time in its queue included. So each slice cost a round trip. | A page with little work stays for an eighth of the run's age. | `BusyReplicaTest` |
| A query waited seconds at a holder only to hear that it had no copy yet. | It hears that at once. | The seed only |
| A write's refusal first asked whether its store was down, and then queued. | It does not queue, and a write that has grown old meanwhile goes on. | The seed only |

## Steps

The seed up to its first recovery, one run each. Each row adds to the last.

| | Late refusals | Requests over 3 s | Queries answered |
|---|---:|---:|---:|
| Before | 55 | 1,787 | 54% |
| Refusing for 0.5 s after a late request's step; hedges; bodies; writes | 10 | 395 | 48% |
| Refusing only while late ones are in hand | 14 | 344 | 50% |
| A ration afterwards | 2 | 233 | 41% |
| Weighing early; pages; holders; parameters | 1 | 225 | 46% |
| A harsher guess for a loop's first 32 fibers | 4 | 233 | 36% |
| For its first 512 (the whole seed) | 0 | 188 | |

Wrong guesses: that it is enough to refuse until the late ones have ended, when a second's arrivals then made the next batch; that 32 fibers make a loop warm; and that compilers should give way, which gave 18 late refusals and an election.

## What remains

Seed 3 then held in two whole runs, and seed 2 up to its first recovery.

`faults --seed 7102 --writes 90 --stores alpha,beta,gamma,delta --nodes 0 --shards 1 --duration 110s --settle 0` **still fails,** with 20 processes on four cores. 110 of 46,456 refusals took 1 to 1.5 s. All but one came together, on one gateway in the load's first seconds. That looks like one stall of its process, whose cause was not traced, and it has no test. The run also learned no plan for one of its faults to mislead.

`OutlastedFeedTest` fails likewise with three runs at once on eight cores: 1 to 13 refusals a run took 1 to 9.6 s, nearly all in the load's first 15 s. With two at once, as in CI, the slowest refusal of any fault test took 0.8 s.

The fix brought two bugs, which a reading found and which are in no release:

- A holder that turned away forwarded queries never began its copy (`ServingCopiesTest.aHolderThatOnlyTurnsAway...`).
- A query that was weighed early could keep a snapshot from before its wait (`CallTest.soDoesOneThatHadASnapshot...`).

## Costs

- A starved cluster refuses more. The whole seed answered 32,159 queries, against 37,149.
- A new gateway refuses a burst beyond about 330 requests for each loop, or fewer with a short timeout.
- A gateway that was short of CPU refused a client's light queries while its modest ones were late. That was [mended later](look-ups-refused-for-a-late-scan.md).
