# Shards had two numbers, and stopping nodes logged errors

Status: fixed

- **Found by** the list of known issues.
- **How it showed.** Errors and `hindsight stores` called a shard 2 that `cluster status` and `--shard` called 0. A stopping node logged a `RejectedExecutionException` as an error.
- **Cause.** A shard has a lasting id, and a place in its store that splits change. Both were printed as "shard N". And a node's services stop their threads before its network closes, so late requests failed as `INTERNAL`.
- **Fix.** Errors of the ledger and the writers, and the console, say `drugs/0`. Replicas, whose folders have the id, say "shard id 2". `/stores` keeps `shard` for existing programs, and adds `name`. A request that finds its service's threads gone gets `NODE_UNREACHABLE`, as it would a moment later.
- **Tests.** `MajoritiesTest` and `ServicesTest`.
