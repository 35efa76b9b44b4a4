# A gateway that stopped just after its first build built the copy again

Status: fixed

- **Found by** a run in which it was seen once. A test of those very steps then failed every time.
- **Cause.** A copy was saved only once the catalog had an origin, which comes from the first commit that carries its data. Writes over 64 KiB that are too small for files carry none. A cluster that had seen only those never saved a copy. The stop's timing and the missed write, which were the first suspects, played no part in the test.
- **Fix.** Such a copy is saved with no origin. Its bookmark's era, which has 32 random bits, tells its cluster from another.
- **Test.** `ServingCopiesTest.soDoesOneThatStoppedJustAfterItsFirstBuildAndMissedALoad`. `aCopyOfAClusterThatWasEmptiedAndFilledAgainIsNotTakenUp` now has both kinds of bookmark.
- **By design,** a copy is also built again if it was killed before its first save, or if some store had never caught up.
