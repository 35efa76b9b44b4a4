# Six slow downloads made others' large queries time out

Status: fixed

- **Found by** an independent test of overload.
- **How it showed.** Beside six slow readers of sorted answers, a `COUNT(DISTINCT ...)` of 3 s ran into its deadline of 30 s.
- **Cause.** The readers held the queries' whole share of memory. The other query spilled only past an eighth of the heap, so it failed first, and began again until its deadline.
- **Fix.** While the account is short, a query spills from 16 MiB on. Requests that have run short begin again one at a time (`MemoryTurn`).
- **Test.** `CallMemoryTest.requestsThatRanShortOfMemoryBeginAgainOneAtATime`, `SpillTest.aSortSpillsEarlyWhileOthersHoldTheMemory`.
- **Failed attempts.** At first every long answer set aside as much again as it held, and none began while others held much, however old its request. The eighth download then waited for the other seven.
  Now it sets aside room for long rows, and only a request that can still be refused is turned away for the crowd. Without the turns, ten sorts of long literals kept colliding until their deadline.
- **Cost.** Sorts and groups go to disk sooner on a busy gateway, and `DISTINCT` then holds its later rows back until its input ends.
