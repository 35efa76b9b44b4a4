# A nearly full copy passes its limit by over a tenth

Status: open

- **Found by** a check of exports beside loads.
- **How it showed.** A copy reached 1.33 times its limit, where the manual allows 1.1. The test reaches 1.21.
- **Cause.** `RewriteThrottle` pauses a job only once the copy is past the bound, so each worker adds the chunk that it has begun. The smaller the copy, the more that counts. Dropping tables for a new scope is not throttled at all, and has no test.
- **What was tried.** Nothing yet. A worker would have to book a chunk's room before it rewrites it.
- **Test.** `ServingCopiesTest.loadsBesideASlowReaderTakeACopyAtMostATenthOverItsLimit`, expected to fail.
