# One verdict on a starved loop, and then the oldest first

**Decision.** No request is refused on a forecast of its queue once it is 0.55 s old. On a starved loop, each query that is not known to be quick gets a last verdict at 0.4 s. It is kept if its expected work and that of the queries already kept fit in half of its time. Kept slow work then goes before younger work.

## The problem

`FeatureFaultsTest` failed now and then with one 429 after over a second. Its command, run twice at once beside 14 busy loops on eight cores, showed it again at the first try: refusals after 0.99, 1.00, 1.00 and 1.16 s. There were three causes:

- A request [waited behind an answered one](bugs/next-request-waits-behind-an-answered-one.md).
- A request could be refused until it was 0.75 s old. On a starved machine, the way there and back takes more than the rest of the second.
- An admitted query [was overtaken](bugs/admitted-query-is-overtaken.md) until it was given up.

## Options

`StarvedLoopTest` runs 40 minutes of mixed queries in virtual time. This is its hardest passing case, a loop with 12% of a core. A late request is one that takes over 8.75 s of its 10.

| Build | Late | Over 5 s | Look-ups answered | Searches answered |
|---|---:|---:|---:|---:|
| Before | 0 | 42 | 86% | 30% |
| The age of 0.55 s, and the check of a query's own speed for more queries | 0 | 44 | 86% | 30% |
| That, and seats | 0 | 26 | 86% | 29% |
| That, with no seats, but old work first | 0 | 26 | 81% | 30% |
| That, with no seats, but old work first and twice its time | 0 | 23 | 76% | 31% |
| Seats, and old work first | 1 | 15 | 81% | 29% |
| **Seats, and old work first with twice its time** | 0 | 12 | 77% | 30% |

- **Old light requests go first too.** This was tried first. A look-up then stood in line behind two slow queries, and took 8.7 s. Light requests keep their own levels.
- **A fixed number of seats** was not tried again. Three bound the wait only if all are modest. The seats are an ordinary `Permits`, whose forecast already weighs work and shares it fairly among clients.
- **Answering 503 or 504 in place of a late 429** would only rename the broken promise.

With the earliest deadline first, a second slow query takes no step until the first has ended, so it never noticed that it was late, and its client was not rationed. Two tests showed that. The one that runs now counts the wait of the next in line.

## What it costs

- A starved loop refuses more look-ups: 23% for 14% in the case above, and 15% for 3% with 40% of a slow core. A loop that has its core is scheduled as before.
- An independent reviewer put back the test's first workload. There a slow, shared core answers 84.1% of the look-ups, where it answered 99.0%. That misses the floor of 85%, so it is an open bug.
- The case that is expected to fail, a core that is five times slower but not shared, has 36 late requests for 24. Such a loop is not starved, so it gets only the shorter age.
- A query of a shape that counts as quick has no verdict until it has computed for 7 ms. Those gave all the requests over 7 s that remain.

## The real runs

These ran the command of `FeatureFaultsTest`, twice at once on the same eight cores, while other work kept the machine busy. They were started from the command line, and not by the test class. Each figure is one run's slowest 429, in seconds, and the limit is 1.

| Build | Beside 14 busy loops | Without |
|---|---|---|
| Before | **1.16, which failed,** and 0.76 | Not run |
| An earlier form of the change | 0.66, 0.61 | Not run |
| After | 0.87, 0.73, 0.55, 0.55 | 0.53, 0.51, 0.57, 0.56 |

Beside the busy loops, about 11% of the requests are refused, where 8% were.

`FeatureFaultsTest` itself then ran eight times, unchanged, on the merged code. Each run shared its eight cores with a second one, and all passed. Their slowest 429s took 0.70, 0.82, 0.63 and 0.62 s beside 14 busy loops, and 0.51, 0.56, 0.49 and 0.52 s without.
