# Deletes ignored `store`, `using-graph-uri` and `delete`

Status: fixed

Found by an independent test of loading. `CLEAR ALL` with `store=b` emptied every store; six more requests reached other data than they named.

**Cause.** Parameters were allowed by route, whatever the operation, and only inserts looked at `store`.

**Fix.** The writer's `Homes.forRemoval`, through which every clear and delete passes, refuses another store than the named one. Operations that name no graph and only remove are limited to the store. A dataset that no `WHERE` would heed, `delete=true` with no graph, and another request's parameter on `/tokens` or `/shapes` are refused.

**Test.** `WriteReachTest`.

`CLEAR ALL` beside a `WHERE` is still taken with `using-graph-uri`, since the W3C's protocol tests send just that.

**Cost.** `MOVE` between stores no longer works with `store=`.

**Siblings,** tried later on a real cluster. `POST /tokens?seconds=60` gets 400.
