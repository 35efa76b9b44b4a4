# A write was acknowledged because its replicas had passed its version

Status: fixed

- **Found by** the seeded simulation of lost ledgers.
- **How it showed.** A write committed, and no replica heard. The ledger was put back and started while the gateway still asked the replicas to confirm. They confirmed once a later write had a higher version, and the write was acknowledged and lost.
- **Cause.** A confirmation named only a version, and a cold start skips none.
- **Fix.** It names the write, which a replica compares with its last 1,024 commits.
- **Test.** `RandomFaultsTest`, which fails with the id left out.
- **Notes.** Not shown on a real cluster: the ledger must be put back within the gateway's wait, which is 3 s, or 5 minutes for a load.
