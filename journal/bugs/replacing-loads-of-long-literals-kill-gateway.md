# Replacing loads of long literals ended a gateway

Status: fixed

- **Found by** a tester of memory limits.
- **How it showed.** Four replacements with terms of 15 MiB ran a heap of 720 MB out of memory.
- **Cause.** A block and two batches for each thread were not booked, and tables and blocks were booked after they grew. Scratch files had no limit either.
- **Fix.** Each is booked first, and a thread that waits for room holds none. `ScratchRoom` keeps all such files within half of the free disk.
- **Test.** `QuadDifferenceTest.allThatReadingLongQuadsAllocatesIsBooked`, `scratchFilesLeaveHalfOfTheDisk`
- **Cost.** On three busy cores, 7 of those 32 loads got 429.
