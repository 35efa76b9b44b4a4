# A restore or a standby copied a `--no-copy` store

Status: fixed

- **Found by** a review of backups.
- **How it showed.** The new cluster listed the store's graph names in its ledger, and its gateways were free to copy the data.
- **Cause.** The setting was in no backup, and gateways read it only from their configuration.
- **Fix.** `/stores` gives it, the backup's `origin` keeps it, and `restore`, its follower and `promote` set it in the ledger before they send data. Serving copies and the result cache now go by the ledger's list too.
- **Test.** `PromotionTest.aStoreThatMayNotBeCopiedStaysSoInAnotherCluster`.
- **Limit.** `backup --follow` notes a change of the setting within 30 rounds. A backup that only 0.4.0 has written does not have it.
- **A first try** only changed the scope that a copy is given. The copy in service then went on answering, so it is now ended at once.
- **Cost.** `cluster set --no-copy` ends all gateways' copies together, and not one by one as they restart.
