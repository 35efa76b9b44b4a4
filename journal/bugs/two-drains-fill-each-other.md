# `drain` said "holds nothing" of a node that held shards

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** Two drains side by side each filled the other's node. One after the other, the second refilled the first's.
- **Cause.** The shards were listed once, and the emptiest node is the one that was just drained.
- **Fix.** Drains take turns, and each goes on until its node is empty. A node that was drained and is still empty is chosen last.
- **Test.** `OperatorCommandsTest.aDrainDoesNotRefillANodeThatWasDrained`
- **Notes.** Two drains at once were checked with a script outside the suite, and have no test of their own.
