# A cold or starved cluster refuses some requests late

Status: open

- **Found by** the fault checker's seed 3, and `bench dashboards` on a new cluster.
- **How it shows.** Five nodes and the checker on four cores gave about 30 of 9,000 refusals after over a second, and one or two timeouts. Three new nodes on three cores were offered 4,700 queries a second for 50 s, beside a bulk load, and could answer about a twentieth. No answer was wrong. One run each, unless a range is given:

  | The driver gives up after 5 s | Queries with no answer, of 235,000 | Panels answered | Edits with no answer, of 10,500 |
  |---|---:|---:|---:|
  | Before [late refusals](../late-refusals.md) | 2,538 | 11,776 | 72 |
  | With them, in four runs of slightly different code | 1,490 to 2,954 | 5,977 to 12,666 | 325 to 554 |
  | With them, and `--max-timeout 5s` | 11 | 11,003 | 5 |

  The driver sends no `timeout`, so in the first two rows gateways believe that they have 300 s. Why the second row has more unanswered edits, and mostly fewer panels, was not traced. Other changes lie between the rows, and the machine was shared.
- **Cause.** Most of those queries came in the first half second, when no request had ended and a queue seemed to cost nothing. In seed 3, slow queries are weighed only after their snapshot, by when they are too old for a quick refusal.
- **What was tried,** with no gain, and taken out:
  - refusing slow queries by what the client's latest ones had lost in all their waits;
  - bounding a new process's queue by number, for requests that were read late. The flood was read in time;
  - a limit of one second on any queue while a gate sheds.
- **Not tried.** A guessed cost for a new process's requests would also refuse bursts that it can serve. Weighing before the snapshot would hide refused queries from views, which then get no fill under overload.
- **Tests,** expected to fail. `HeavyBurstTest.aFloodOfUnknownCostIsNotLetInWithoutBound` and `CallTest.aHeavyQueryIsJudgedWhileYoungThoughItsSnapshotIsSlow`
- **More tests,** expected to fail, ask for a refusal on arrival where today it comes later:
  - `WriteGateTest.rivalsOnFourColdGatewaysAreNoMoreThanCanWinInTime`
  - `LongWorkTest.newQueriesThatWereLetInAreCarriedThrough`
  - `LongWorkTest.queriesThatAreSlowedOnlyLaterAreCarriedThrough`
  - `BriefWorkTest.aNewProcessBoundsByNumberTheRequestsThatItReadsLate`
