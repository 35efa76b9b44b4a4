# A view's upkeep timed out a quick query

Status: fixed

- **Found by** a tester of answers, on a cluster.
- **How it showed.** After one triple about a hub, a query of 10 ms got 504 after 3 s, since its reader brought a view up to date for all 9 million pairs of drugs.
- **Cause.** Upkeep had a bound on its anchors and its final rows, but none on its work. It ran in the reader's request for up to 10 s, whatever that request's timeout.
- **Fix.** Each of upkeep's two runs has a budget: what the view's fills took, and at least 100 ms of counted work. Past that the view is emptied, as when too many anchors change. A reader spends at most its patience, which is now also at most half of its remaining time. If the upkeep is worth more, a fiber of its own does it while readers run without the view. The budget is of work and not of time, so a busy machine empties no view. The script's reads take 0.02 to 0.22 s. Joining the keys of the held partitions to the upkeep would keep such a view, but would cost every write a table of them, and was not built.
- **Test.** `ViewsTest.upkeepThatCostsFarMoreThanTheFillsIsGivenUp` and `upkeepThatIsWorthItButTooLongForAQueryGoesOnWithoutIt`. A first test, of pairs at a hub, passed without the fix too: a run that times out adds nothing to the counters.
