# `add-node` from an older folder took the name of a node that served

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** Two serving nodes exited as replaced, and their store stopped.
- **Cause.** The name was chosen by the folder alone.
- **Fix.** Names and addresses that the ledger knows are taken. `replace` also looks for the old node where the ledger says that it is.
- **Test.** `OperatorCommandsTest.anAddedNodeIsNeverNamedAfterANodeThatItsFolderLacks`
- **Notes.** The older folder is not refused, since it may be the only one left. The ledger has no roles or zones with which to complete it, so the command names the nodes that it lacks.
