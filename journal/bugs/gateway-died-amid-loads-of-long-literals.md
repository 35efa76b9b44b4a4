# A small gateway once died amid four loads of long literals

Status: not reproduced

- **Found by** a helper who repeated the suite on busy cores.
- **How it showed.** In `GatewayMemoryTest.loadsOfLongLiteralsAtOnceAreTakenOrRefusedAndTheirRowsStream` the gateway of 320 MB died during the four loads at once. That was 1 run of 21. Its log went with the test's folder.
- **Cause.** Not known. A guess from reading: it ran out of heap, since G1's regions are 8 MiB whatever the heap, `LineReader`'s blocks are exact powers of two and so each take a further region, and the rest of a line is not charged while its load waits.
- **Fix.** None. 18 repeats on busy cores, with the logs kept, all passed. Nor did it die in 21 more rounds with heaps of 200 to 320 MB, six of them with regions of 1 MiB, so nothing supports the guess.
- **Test.** The one above.
