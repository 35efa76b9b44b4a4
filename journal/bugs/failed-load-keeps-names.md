# A load that fails at its commit keeps names beyond 9 MiB

Status: open

- **Found by** a tester of the core under faults.
- **How it showed.** A load with over 9 MiB of new graph names that is refused after its last byte has been read keeps the homes of the rest.
- **Cause.** An entry of the ledger holds 15 MiB, so the rest are committed first.
- **What was tried.** Names up to 9 MiB [commit with the load](refused-load-gives-graphs-homes.md). Three ways were weighed for the rest, and none is built. Larger entries cost every member 32 MiB of buffers. Compression only moves the bound. Committing digests and revealing the names afterward is exact, but puts digests in every reader's change stream.
- **Test.** `GraphHomesTest.norDoesOneWithMoreThanNineMebibytesOfNewNames`, expected to fail.
