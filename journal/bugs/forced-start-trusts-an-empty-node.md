# A forced start counted an empty keeper as a witness

Status: fixed

- **Found by** tests of recovery.
- **How it showed.** Of three keepers, one had lagged, one had a new disk and one was down. `ledger-rebuild --without` the third succeeded, and the store answered without an acknowledged write.
- **Cause.** `Witnesses.hears` refused only a majority of empty keepers. But the empty one and the missing one may be the very majority that had the write.
- **Fix.** While any keeper is missing, a majority must answer with their logs, whoever is excused. The refusal names the empty nodes. A new cluster is exempt only while none of the store's keepers has a log. Zones and the return of a waived store use the same rule.
- **Cost.** Such a store waits for the missing node, or is waived. If that disk is gone for good, the operator starts the node empty and names both empty nodes.
- **Test.** `ExcusedNodeScenesTest.anEmptyKeeperIsNoWitness`, which failed before the fix.
- **What is left.** A keeper on an [old copy of its disk](forced-start-trusts-an-old-disk.md).
