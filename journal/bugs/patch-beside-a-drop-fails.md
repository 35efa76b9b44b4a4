# A patch failed with "version is gone" when another store was dropped

Status: fixed

- **Found by** tests of clients.
- **How it showed.** A patch with graphless deletes got 503 `WRITE_NOT_APPLIED` if any store was dropped while it looked them up: 6 of 20 did.
- **Cause.** [A fix for queries](query-beside-a-drop-finds-store-unreachable.md) made a dropped shard answer `VERSION_GONE`. Queries and updates began again after that, but uploads only after `STORE_UNREACHABLE`.
- **Fix.** `ConflictRetry`, through which every write reads, takes a new snapshot up to three times. Only a read fails so, before any commit, so nothing applies twice.
- **Test.** `WriteBesideADropTest`.
