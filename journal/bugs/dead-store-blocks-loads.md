# Uploads to a silent store hold up those to healthy stores

Status: open

- **Found by** a tester of overload.
- **How it showed.** With four uploads waiting for a paused store, a PUT of one triple to another store got 504.
- **Cause.** All uploads of a gateway share one lane of four, and keep their places while they wait for replicas.
- **Fix.** None yet.
- **Test.** `LoadsBesideDeadStoreTest`, marked as expected to fail.
