# A subquery chose again for each name that was searched

Status: fixed

- **Found by** a tester of answers, by reading the planner and then trying it on a cluster.
- **How it showed.** After `text:query` with a variable, a sample of 5 drugs had nearly 30.
- **Cause.** Each search runs with its own memory, and the later steps, which took its rows from inside that, lost theirs for each name.
- **Fix.** `Run.withParameter` gives the later steps their own memory back. Their hash tables are therefore built once, and not for each name. A run that forgets its terms now also clears the memory that is hidden at that moment, which held stale ids; that was only read, and never seen.
- **Test.** `EvaluatedOnceTest.whatFollowsASearchForEachOfSeveralNamesRunsOnce`, which had 14 drugs before.
