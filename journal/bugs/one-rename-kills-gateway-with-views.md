# A write of two triples killed a gateway with views

Status: fixed

- **Found by** tests of memory.
- **How it showed.** Renaming a category of 8,000 long texts exhausted the heap.
- **Cause.** Upkeep kept the rows of its queries after their booking had ended, and was bounded only in rows.
- **Fix.** One `Growth` lasts through a whole upkeep: the search for anchors, `NetChanges`, the difference and applying it. With no room the view is emptied, and filled again on demand.
- **Test.** `ViewsTest.upkeepThatWouldHoldMoreThanViewsMayGivesWayToAFill`.
