# A burst of a shape that has never run

**Decision.** While no run of a shape has ended, its queries on one loop are judged at the age of 0.6 s ([now 0.4 s](one-verdict.md)) by what the furthest of them has shown. If that one has computed for 30 ms, each is taken to need a second, like any heavy query of unknown length.

## The problem

120 clients sent one unseen heavy shape at once, with `timeout=5`. Of 765 refusals, 122 took over a second, and some 4.5 s.

In virtual time the cause was plain. A query is judged as slow after 7 ms of work, by a backlog whose members each seem to need 10 ms more. It is judged as heavy after 100 ms. The eldest goes first, so the others reach both marks when they are too old to refuse. They then wait until they cannot end in time.

## Options

| Option | Why, or why not |
|---|---|
| One query of a new shape at a time | A dashboard's first hundred viewers would wait for no reason, and a short query would wait behind an endless one. |
| Take each to need ten times what the furthest has had | Eleven of 60 were kept, and seven of those were refused after 4.6 s or more. |
| Keep the earliest arrivals | The furthest were then refused, and with them the evidence for refusing the rest. |
| **A second each, and keep the furthest** | Chosen. It is the guess that a query gets whose prediction is heavy. |

## Figures

120 clients sent a new shape of 0.3 s for 7 s, with `timeout=5`, and asked again 0.3 s after each response. One node with two loops had four cores. Each build got four such bursts, and every answer was checked. The second build also [sends old refusals at once](bugs/refusals-wait-for-the-end-of-a-turn.md).

| | Answered | Refused | Refused after over a second |
|---|---|---|---|
| Before | 18, 19, 22, 28 | 973, 925, 959, 1,422 | 112, 112, 113, 60 |
| After | 31, 25, 26, 30 | 1,651, 1,391, 1,718, 1,891 | 37, 71, 25, 0 |

The late ones that remain were not traced.

## Why the rule is narrow

It needs four such queries on one loop that compute or wait for the loop, so those that wait for an equal query or a view's fill do not count. It is off on a starved loop, where any first run is slow, and where [a broader rule has refused light queries late](progress-check.md#why-the-check-is-narrow).

## What it costs

A first burst of queries that need 0.1 to 0.3 s each is cut as if they needed a second. Of 15 that need 0.3 s, with `timeout=5`, about four are answered where 14 were. With the default `timeout`, over 200 are kept on each loop. The next burst is judged by the shape's real cost.

## What did not work

`StarvedLoopTest` expects one case to fail: a core that is five times slower, and a shape that needs 2 s once in eight runs. It has 25 late requests in 40 minutes of virtual time.

| Tried | Late requests |
|---|---:|
| A shape that may prove heavy takes its permit at once, whenever another holds one | 24, and one in a case that had none |
| The progress check runs whenever another heavy query does | 16 |

Neither was kept.
