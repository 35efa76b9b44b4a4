# A gateway from an older folder copied a `--no-copy` store

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** A gateway that was added from a copy of the folder older than the setting answered that store from its copy and its cache.
- **Cause.** Both went by `cluster.json` alone.
- **Fix.** [They go by the ledger's list too](no-copy-does-not-travel.md).
- **Test.** `PromotionTest.aStoreThatMayNotBeCopiedStaysSoInAnotherCluster`, whose gateway has no such setting.
