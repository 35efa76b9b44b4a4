# A long answer whose client reads none of its others is refused late

Status: open

- **Found by** a fixer, from the code.
- **How it shows.** A client holds its whole share of unfinished downloads, and its next query takes over 0.75 s to produce its first mebibyte. That waits 10 s for the client to read, and then gets 429.
- **Cause.** Whether an answer is long shows only when it is too late for a quick refusal.
- **Rejected on paper.** Waiting until the deadline hangs a client that wants this answer before it reads the others. Letting it through gives one client all the memory. Refusing all of that client's queries on arrival refuses its look-ups too. Writing the answer to disk was not tried.
- **Fixed in part.** After 2 s one such answer at a time may pass its client's share, so the client cannot hang, and cannot take all the memory. Letting the others wait until their deadlines hung `GatewayMemoryTest`, so they are still refused after 10 s.
- **Test.** `CallMemoryTest.anOldAnswerWhoseClientReadsNoOtherIsNotRefusedLate`, expected to fail
