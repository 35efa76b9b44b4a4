# Thousands of rare predicates stopped all copies

Status: fixed

- **Found by** a tester of large clusters, with 6,000 predicates of one triple each.
- **How it showed.** No gateway got a copy. Only the planner's log said that the groups named too many predicates.
- **Cause.** Each group's spare room was filled with all the small predicates, which no query had read. Their names did not fit in the ledger's settings, and every round chose the same.
- **Fix.** What only fills a group may have 16 KB of names.
- **Not covered.** Thousands of such predicates that recurring queries do read can still make a placement too long.
- **Test.** `PlacerTest.thousandsOfRarePredicatesDoNotKeepThePlacementFromBeingPublished`.
