# A query too old to refuse waits for memory in a heavy place

Status: open

- **Found by** a fixer, from the code, while fixing [the same for young queries](sort-waits-for-unread-answers.md).
- **How it shows.** A sort that has waited or computed for 0.75 s before it gathers rows, or that needs more than the early check assumes, begins again until there is room. If unread answers hold that room, it keeps its heavy place and gets 504 at its deadline.
- **Cause.** A 429 would be late, and memory that clients hold comes back only when they read, or after 5 minutes.
- **Not tried.** Giving up the place during the wait, which would let in more that must wait; moving to disk sooner as the room shrinks.
- **Test.** `CallTest.anOldQueryHoldsNoHeavyPlaceWhileItWaitsForMemory`, expected to fail
