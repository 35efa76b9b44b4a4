# Heavy shapes learn first

## The problem

On the heavy workload at 5 million edges, ten runs of each of 77 shapes on a copy led to no adopted plan. Across stores, six runs of 56 shapes led to one. Trials stopped at a second of work, were paid from 2% of the traffic, and never saw a query that had timed out. So the shapes with the most to gain learned last or never.

All figures are from one process on three cores of a machine whose load was 45 to 100. Times vary by a third between runs, so counted work is given where it can be.

## What was chosen

| Change | Why |
|---|---|
| A run that ends in an error reports its counts and its work | It shows the steps that gave more than was thought. The forecast divides all work by the runs that finished. |
| A query that timed out is replayed, with its work as the bar to beat | No user has to get an answer first. A cancelled one is still never replayed. |
| A trial's budget is four runs of its heaviest query | A fixed second could not hold one pair. |
| Heavy classes have their own purse, filled by the work that they are believed to lose | See the shares below. |
| A heavy plan wins on two or three queries, by a wide margin | The duel for a narrow winner takes up to 24 pairs. |
| The guard runs only the baseline, against a client's own run | A renewal costs 1.25 runs, where it cost three or more. A restart is checked in the same way. |
| A new class starts on a sibling's winner | Ten queries of one shape fell into seven classes. |
| Costs cap a step's rows where equal rows merge, and history records the share that is left | Errors compound along a chain: 525,000 rows were expected where 73,000 came. |

## What each gains

**Across stores,** twelve of the worst shapes ran up to 20 times each, with a timeout of 2 s. Five classes adopted a plan, and the work of three queries of each shape fell from 6.2 to 4.7 s. One shape gained sixfold. One whose first two runs timed out ran a learned plan from its third, with a third of the work. One shape timed out on every plan that was tried. Trials took 36% as much work as the queries did, since nothing but the worst shapes ran.

**On a copy,** learning gains nothing that can be measured in all: 17.0 ms of CPU a query after a minute, against 16.6 with `planner=baseline`. Two shapes gain ninefold, and trials take 7% of the work. The join finds its own order there, and an offline search of the nine heaviest classes found only 1.4 times less work.

**The cost of merges** by itself changed the baseline of 3 of 100 shapes across stores, with 1.1 times less work, and of 6 on a copy. Of those, one took a fifth of the work and one took 2.8 times as much; their geometric mean was 1.08 times less.

## What failed

| Tried | Result |
|---|---|
| A flat 25% of heavy work for trials | On a copy, trials took 16 to 25% of the work, and a query 30 ms against the baseline's 22. |
| 3% everywhere, and 40% of what is believed lost | Across stores, a class with a sixfold gain got no trial in 16 runs. So the base is 15% there, and 2% on a copy. |
| The same margin of 28% on a copy | Two of nine adopted plans were revoked. Counted work is one to nine times the real time there, by the kind of step. The margin is now half. |
| Restarts that promise 1.5 times less work | On a copy 11 of 11 lost, and across stores 7 of 10. They must now promise 20 and 3 times less, and a shape's classes share one credit. Across stores, four of six still lost, which the credit then stops. |

A wrong guess: we expected merging to change many join orders. A chain that starts at a constant has few sensible orders, and merging changes mostly what each step costs.

## How near the shapes come

`bench converge` times each shape against the best plans that a search finds. At first 98 of 100 were within twice on a copy. The others took 2.4 and 2.9 times, and their classes had too few queries to learn from. Both were cured in the engine, by [keeping to sampled sides and fetching sort keys early](sides.md), and on another seed the worst was then 1.73. By counted work, at least four shapes were still over twice and one at seven times, since work says only roughly how long a step takes on a copy. Learning's gain there is now 1.00: the 1.3 measured before came mostly from one path shape, whose baseline has been mended.

## Left open

- Turning a block's merges off is a choice that trials may make, but none was seen to win. It is made for a whole block, not for each step.
- Plans are left-deep. Two branches that each start at a constant meet in a product across stores.
- Several `SERVICE`s run in the order written.
