# One judge of what may be evaluated twice

## The problem

Five places each had their own list of what draws or chooses: the planner, its blocks, the splitting of disjunctions, path searches and views. None knew that a `LATERAL` draws, and the cutoff in stores asked none of them. Six wrong answers came of that.

## The judge

`Volatility` now lies in `algebra`, and its switches name every operator and aggregate, so a new one does not compile until it is judged. It tells three causes apart: a draw, a choice, and a page of an order.
A page is the same each time only because ties are broken. Path searches have always accepted one among their edges. The planner still runs it once, since calling it repeatable would change the plans of every `LATERAL` with a `LIMIT`, for no answer's sake.

Views had allowed `SAMPLE` in a group below the one that they keep. Upkeep subtracts the old rows from the new, so it must get the old sample again, which nothing promised. Now only the kept group may sample.

## How a LATERAL starts afresh

| Option | Why not, or what it costs |
|---|---|
| Run the right side for each row, with its own memory | Its subqueries would choose again, against the guide. No request could serve two rows. |
| Run inner groups that draw on the outer rows, with nothing kept | A group that joins two rows of one left row would draw twice. |
| **Give each left row a hidden id, and have each draw read it** | Chosen. The rule that keeps a group's solutions for each set of outer values then does the rest, and a subquery hides the id as it hides any variable. |

The id is a blank node, and is made only if the right side draws outside its subqueries. The solutions of an inner group that draws stay in memory for each left row, where they stayed for each key.

## Copies

A pattern is planned twice for each outer variable that may be unbound. Sharing the blocks of a subquery between the copies was rejected, since stores are chosen for each item, from what is around it. Each copy keeps its blocks, and the builder gives all that have the same keys the first one's operator.

## What the fixes of this round cost

The heavy workload, at 1 million edges and 2,000 draws on three cores of a busy machine, took 4.9 ms of CPU a query on release 0.6.0 and 3.6 ms with all fixes of the planner, operators and views. Each is one run of 25 s, with no wrong answer, so it shows only that no large cost came; the difference is taken for noise. The fixes were not measured apart.

A `LATERAL` with a draw in an `OPTIONAL` took 0.7 to 1.7 s for 100,000 rows, on cores that were running tests too. A tester measured 0.1 s on 0.6.0, which shared the draws. A subquery with `GROUP_CONCAT` in a `LATERAL` after an `OPTIONAL` groups its whole predicate: 0.27 s for 200,000 triples, where it took 0.01.
