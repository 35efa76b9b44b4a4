# A running load failed once its shard's nodes had been drained

Status: fixed

- **Found by** an independent test of writes.
- **How it showed.** 503 "store main is unreachable", with every node up.
- **Cause.** A load sent all its files to the nodes of the layout that it began with.
- **Fix.** `Uploads` follows the newest layout. It keeps its files until the load ends, and before the commit sends again those that the present voters lack.
- **Test.** `WritesThroughFaultsTest.aLoadFollowsItsShardToOtherNodes`, `filesThatOnlyFormerNodesGotAreSentAgain`
- **Notes.** Cost: a load takes up to half of the free room on its gateway's disk. Past that it drops its oldest files, and then fails, unapplied, if every node that got one of those is drained.
