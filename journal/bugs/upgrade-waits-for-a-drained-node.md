# An upgrade from 0.3.0 waited for a node that had been removed

Status: fixed

- **Found by** tests of operations.
- **How it showed.** With every node running, the upgraded ledger waited for a drained and removed one.
- **Cause.** A converted log was treated like a new cluster's, which needs every configured node, and it does not list the nodes that it has used.
- **Fix.** A node of the first layout that holds nothing now has been drained, and is not waited for.
- **What is left.** 0.3.0 kept no trace of a node that was outside the first layout and was removed. If the members' `cluster.json` lists one, it cannot be told from a node that was added after the log's end, and that stores have moved to. The start then waits. Its message, and the guide's first step, say to copy `cluster.json`, which loses nothing.
- **Test.** `UpgradedStartTest`
