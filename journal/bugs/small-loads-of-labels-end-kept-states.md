# Five tiny loads with `keep-labels` ended a store's kept states

Status: fixed

- **Found by** an independent test of the operator's tools, trying [the fix that caused it](small-restore-keeps-no-state.md).
- **How it showed.** After a replacement and five such loads of one triple, a rollback of the replacement got 404.
- **Cause.** The gateway took every load with `keep-labels` and no `store` for a restore, which is a bulk write.
- **Fix.** A restore says so, with `restore=true`. Asking whether the cluster is empty would have made such a load need every store.
- **Test.** `SmallRestoreTest`
