# Amid splits, queries got `STORE_UNREACHABLE`

Status: fixed

- **Found by** the fault checker, and [on two cores](../splits-on-slow-hosts.md) again.
- **How it showed.** "shard id 28 has not caught up", with at most one node down.
- **Causes.** A query waited for a half to open, and gave up after 4 s. A node that waited for news at a paused ledger member also heard of a split up to 5 s late; that was found by reading.
- **Fix.** Until a half serves, its node answers from the parent, which has the same rows until the half's first write. A node that is asked for a shard which it does not host asks the ledger anew.
- **Test.** `FreshHalvesTest`.
