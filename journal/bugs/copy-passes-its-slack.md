# A nearly full copy passed its limit by over a tenth

Status: fixed

- **Found by** a check of exports beside loads.
- **How it showed.** A copy reached 1.33 times its limit, where the manual allows 1.1. The test reaches 1.21.
- **Cause.** `RewriteThrottle` paused a job only once the copy was past the bound, so each worker added the chunk that it had begun. The smaller the copy, the more that counted. Each job also waited its own five seconds for the same stalled reader, which is the likely cause of a patch that waited 20 s.
- **Fix.** A job pauses while the next chunks would not fit and readers from before it are still open. Once a reader has outlasted one wait, later jobs give up at once. The store then lags, and its queries go to the replicas.
- **Test.** `ServingCopiesTest.loadsBesideASlowReaderTakeACopyAtMostATenthOverItsLimit`. `RewriteThrottleTest` counts the waits.
- **A change of scope** did the same, since dropping some stores' rows rewrites chunks too. A drop cannot be left half done, or those rows would come back with a wider scope. So it waits for readers before each chunk, for as long as they take, and holds no table's lock meanwhile. The test is `andSoDoesAChangeOfItsScope`.
- **Cost of that.** Beside a long export, a nearly full copy is neither saved nor lent, and takes on no further data, until the drop has ended.
