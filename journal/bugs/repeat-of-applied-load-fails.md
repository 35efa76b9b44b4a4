# A repeat of an applied load was told that it was not applied

Status: fixed

- **Found by** tests of the core under faults.
- **How it showed.** It got 409 once its prefix had gone to another store, and 502 once the file of its `LOAD` was gone.
- **Cause.** The key was looked up only after a status below 429, and never after a failure while the body was read.
- **Fix.** `IdempotencyKey.mayLast` says which failures lead to the look-up, and includes those of other servers. If an upload's key is known, `HeldRefusal` holds its refusal back. The rest is parsed and counted, but not stored, so a repeat gets the first reply.
- **Limit.** A file that [can no longer be parsed](repeat-without-context-lacks-counts.md) still gets no counts.
- **Tests.** `GraphHomesTest.aRepeatOfALoadThatCouldNoLongerApplyGetsItsVersion`, `andItsCounts` and `soDoesThatOfAReplacementOrAPatch`.
