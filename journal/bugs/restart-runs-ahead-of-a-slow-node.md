# `cluster restart` took a paused node for restarted

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** It went on to the next node and exited with 0, while the old process ran on.
- **Cause.** A silent node's life was read as 0, and the order to exit was sent with no answer.
- **Fix.** The command waits for the node to answer, and repeats the order until it is taken. After five silent minutes it fails, naming the node.
- **Test.** `OperatorCommandsTest.aPausedNodeIsNotTakenForRestarted`
