# A sort waits until its deadline for memory that unread answers hold

Status: fixed

- **Found by** an independent test of the overload fixes.
- **How it showed.** With 14 sorted answers unread on a gateway of 600 MB, a 15th kept a heavy place and got 504. Release 0.3.0 gave a 429 at the 14th.
- **Cause.** The sort ran out of room only after about a second, when it was too old to refuse, and so began again and again.
- **Fix.** A young query that holds over 4 MiB is refused if others hold three quarters of what large requests may, and leave under 64 MiB. The 14th now gets 429 after 0.1 s. Queries that gather little still run.
- **Test.** `CallMemoryTest.aQueryThatGathersRowsWithTooLittleRoomLeftIsRefusedWhileYoung`
- **Cost.** Some queries that would just have fitted get 429, as that 14th does.
- **Left open.** [A query that is already old](old-query-waits-for-memory.md).
