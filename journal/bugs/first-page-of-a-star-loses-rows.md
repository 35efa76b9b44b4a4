# The first page of a star across stores lost rows

Status: fixed

- **Found by** a tester of answers, by reading the planner and then trying it on a cluster.
- **How it showed.** The latest ten reports that are not withdrawn came twice, and then no rows came, with status 200. The marks lay in the other store than their reports.
- **Cause.** Once a star goes whole to each store, a filter there drops the subjects that stores share. The store's cutoff lay below that filter. A shared subject passed `NOT EXISTS` in a store that could not see its mark, set the threshold, and was then dropped.
- **Fix.** `FragmentBuilder` puts the cutoff above every step that drops rows. It costs nothing.
- **Test.** `WholeStarsTest.aSharedSubjectThatAnotherStoreRulesOutSetsNoThreshold`, which gave no rows before the fix.
