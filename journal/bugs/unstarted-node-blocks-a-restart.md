# A node that was added and never started holds up a restart

Status: open

- **Found by** a tester of the operator's tools.
- **How it shows.** The ledger waits for "node-4, where store a may have moved". Starting that node on an empty folder, or taking it out of the members' `cluster.json`, ends the wait and forces nothing.
- **What is fixed.** A restart of the ledger alone. If keepers that have not restarted make a quorum, no later entry can have settled.
- **Why the rest stays.** Take a run in which the node does start, the store is drained onto it and written to, and the other machines are then put back while it is down. Every running node has the same bytes as after a plain power cut, and a start would lose acknowledged writes.
- **Tests.** `RestartScenesTest.aNodeThatWasNeverStartedIsNotWaitedForWhileTheStoresRunOn`. `norAfterAPowerCut` is expected to fail.
