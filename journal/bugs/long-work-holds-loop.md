# Long work held an event loop for a second (J9)

Status: fixed

- **Found by** earlier runs on three busy cores, and by reading.
- **Not reproduced.** Three nodes with every role on five cores, while `/health`, a look-up and a write were each sent twenty times a second. Two loads and two `DROP ALL`s of 250,000 graphs, and a grouping of three million rows behind a filter, on the copy and on the stores. No probe waited over 0.13 s, and no loop was reported.
- **How it showed.** A gateway's scratch disk was frozen for 15 s while it resumed an answer of two million rows from another replica. Other clients waited 12.4 s.
- **Cause.** The notes on the rows were a mapped file. That was changed off the loop, but a thread that waits in a page fault reaches no safepoint, so the next garbage collection stops the process.
- **Fix.** The file is read and written by position, on threads of its own. In the same run other clients waited at most 0.26 s, and the answer was whole.
- **Test.** `LostCopyTest.theyAreNeverMapped`
- **Cost.** Resuming after 1.2 million rows ended 40 s after the thaw, against 17 s; one run each, beside two busy clients on three cores.
