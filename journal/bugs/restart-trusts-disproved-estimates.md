# A restart trusted estimates that its run had disproved

Status: fixed

- **Found by** a heavy answer from the stores that took 14.5 s in a measured run. Sending each shape's queries in turn to a new cluster showed it every time, as 4.6 to 10.2 s for one query that its baseline answers in 0.3.
- **How it showed.** The run passed its budget when it was about two thirds done, and started again on a plan that made 5 million rows, and then on a third. Six of six restarts had lost.
- **Cause.** History corrects each step in its place. The run had seen three items give 12,281 rows, but another order of the same three had not been seen, and was expected to give 226. So any other order looked cheap.
- **Fix.** While a run is planned again, a set of items gives at least the rows that the run has seen of it, in any order. If the run has already done more work than the model allows its whole plan, other plans' prices rise by that factor too.
- **Test.** `ReplanningTest.theRowsThatARunHasSeenHoldInAnyOrder`
