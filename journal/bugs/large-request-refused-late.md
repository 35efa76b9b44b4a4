# A large request that finds no memory for ten seconds is refused late

Status: fixed

- **Found by** the work on other fixes, with three inserts of 8 MB a second on a gateway of 1,200 MB.
- **How it showed.** Of 44 refusals, two took over 1.2 s, and one of those 13 s.
- **Cause.** From the code: a request that needs more than was set aside waits while it holds its parsed text. Such requests could wait for each other, so each gives up after 10 s.
- **Fix.** A request drops what it has parsed, and what was set aside for it, before it waits, and parses again in its turn. Texts that are not yet at work wait on disk. So none waits for what another waiter holds, and the limit of 10 s is gone.
- **Test.** `CallMemoryTest.aLargeRequestThatLongFindsNoRoomIsNotRefusedLate`, `whatATryHasParsedIsNotHeldWhileItWaits`
- **What remains.** [A client that is past its share of downloads](download-past-share-refused-late.md).
