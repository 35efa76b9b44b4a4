# A lost ledger did not say that its keepers had moved

Status: fixed

- **Found by** the simulation, in storm 3100600 under load.
- **How it showed.** Every store's keepers had moved to nodes that the members' `cluster.json` lacked, and the ledger was wiped. It waited, rightly, but advised going back from an upgrade, and did not report that it was waiting for stores. Nothing was lost. Real replicas would also have introduced themselves, which simulated ones do not.
- **Cause.** A former keeper had become a follower, and its commits were reported first.
- **Fix.** If a keeper has retired, the missing stores are reported first.
- **Test.** `RandomFaultsTest.norDoesOneThatOnceDid`
