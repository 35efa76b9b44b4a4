# A running query failed when its shard had moved

Status: fixed

- **How it showed.** 503 `STORE_UNREACHABLE` with every node ready, or `WRITE_NOT_APPLIED` for an update, if all of a shard's replicas had moved since the request's snapshot.
- **Cause.** A query asked only the nodes that its snapshot named.
- **Fix.** Once all of those have failed, it takes the present layout and asks the new nodes for the same version. If they never had that version, the request begins again, unless it named the version or its answer has begun.
- **Rejected.** Having the old node say that the version is gone, since that node may have been removed. Always beginning again, which fails an answer that has begun.
- **Test.** `MovedShardsTest`.
