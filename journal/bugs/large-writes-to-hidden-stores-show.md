# A limited token could tell that a hidden store was dropped

Status: fixed

- **Found by** reading the code, while hidden stores were taken out of caches and conflicts.
- **How it showed.** After a hidden store was dropped, `Hindsight-Served` went from `cache`, `view` and `copy` to `stores`. Adding one ended cached results and views, and a load too wide to list its names ended views.
- **Cause.** Each reached the feed's listeners as a jump, at which they give up all that they have derived.
- **Fix.** Results and views now end only if they may read that store. The copy in service clears its rows and serves on, neither saved nor lent, until a successor without its terms takes over. An idle gateway still deletes its copy at once.
- **What stays shared.** Memory is. If the two copies do not fit, or the copy was behind on that store, all queries go to the stores for a while, as when any store outgrows a copy. Caches are also emptied when the catalog forgets 256 KB of unused predicates. That tells no more than the shared version number does.
- **Test.** `HiddenWritesTest.aDropGoesUnnoticed`, which now checks every answer until the successor serves, and `ViewsTest.aStoreThatIsDroppedOrAddedChangesOnlyTheViewsThatMayReadIt`.
