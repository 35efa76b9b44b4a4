# A long answer whose client reads none of its others is refused late

Status: fixed

- **Found by** the work on other fixes, from the code.
- **How it shows.** A client holds its whole share of unfinished downloads, and its next query takes over 0.75 s to produce its first mebibyte. That waits 10 s for the client to read, and then gets 429.
- **Cause.** Whether an answer is long shows only when it is too late for a quick refusal.
- **Rejected on paper.** Waiting until the deadline hangs a client that wants this answer before it reads the others. Letting it through gives one client all the memory. Refusing all of that client's queries on arrival refuses its look-ups too.
- **First attempt.** After 2 s one such answer at a time passed its client's share. Letting the others wait until their deadlines hung `GatewayMemoryTest`, so they were refused after 10 s.
- **Fix.** The answer goes by way of a file (`ParkedAnswer`), so its query ends and holds 32 KiB. Nothing waits or runs twice.
- **Cost.** Disk. An answer that has filled its client's share of that too, and is not read, breaks off.
- **Tests.** `CallMemoryTest.anOldAnswerWhoseClientReadsNoOtherIsNotRefusedLate`, `RecipientTest`
