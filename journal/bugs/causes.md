# Causes that recur

Most of the [fixed bugs](README.md) fall into a few kinds. Ask each question of any new change. The grouping is model-labelled, from the bugs' titles.

| Cause | The question to ask | Examples |
|---|---|---|
| **Memory that nobody booked** | Does anything grow with the request, the data or the cluster, and is it charged before it is made? | [Groupings](concurrent-groupings-kill-all-replicas.md), [a cache's keys](result-cache-keys-kill-gateway.md), [idle connections](idle-connections-exhaust-gateway.md), [a build](large-build-exhausts-the-heap.md) |
| **Slow taken for dead** | What does this do if the other node is up, but ten seconds late? | [Busy voters](busy-voters-taken-for-dead.md), [unready voters](unready-voters-taken-for-dead.md), [a live primary](promote-gives-up-on-a-live-primary.md) |
| **Work let in that cannot end** | Is the request refused as it arrives, or else given what it needs to end in time? | [The heavy lane](heavy-lane-admits-what-must-time-out.md), [a starved query](admitted-query-starves-past-half-a-second.md), [waiters for a fill](fill-waiters-time-out.md) |
| **One client holds what all need** | Can a slow reader or a dead store keep a shared place for as long as it likes? | [Slow readers](slow-readers-fill-light-lane.md), [a dead store](dead-store-blocks-loads.md), [stalled downloads](stalled-downloads-take-all-memory.md) |
| **Silence taken for proof** | Does an empty or old disk count as a witness that nothing happened? | [An empty replica](empty-replica-confirms-old-ledger.md), [an empty node](forced-start-trusts-an-empty-node.md), [a disk from before a wipe](disk-from-before-a-wipe-answers-wrongly.md) |
| **State that does not travel** | Does it survive a split, a drain, a restore, a promotion and a forced start? | [Changes](second-split-drops-change-history.md), [keys](keys-forgotten-in-rebuild-or-restore.md), [graphs' homes](replace-loses-graph-homes.md), [mirrors](drain-drops-mirrors.md) |
| **A name that is used again** | What if the store, graph or version was dropped, and another now has its name? | [A store](resent-write-ignored-after-store-is-recreated.md), [a version](old-ledger-reuses-versions.md), [a prefix](released-prefix-misplaces-graph.md) |
| **A guess in place of a refusal** | If the input can be read in two ways, or may be cut short, is it refused? | [Patches' names](some-patch-names-mislead.md), [a cut patch](cut-patch-is-applied-in-part.md), [an empty file](empty-file-replaces-store.md), [ignored parameters](write-parameters-not-heeded.md) |
| **A rewrite that holds only for the usual query** | Is it right with unbound values, errors, `RAND`, and an inner `LIMIT`? | [A subquery](limit-subquery-run-again.md), [a random filter](random-filter-after-the-join.md), [a view](view-drops-rows-of-language-filter.md), [`SERVICE`](service-equal-keys-repeat-rows.md) |
| **A second way round a right** | Do caches, errors, plans and requests that are already running obey it too? | [The cache](cache-reveals-writes-to-hidden-stores.md), [errors](errors-name-hidden-store.md), [a running update](revoked-token-finishes-its-update.md) |
| **Trust in the time of day** | What is deleted or accepted if this clock is a year off? | [Tokens](clock-ahead-deletes-tokens.md), [changes](wrong-clock-deletes-change-history.md), [a restore](past-clock-error-spoils-restore-to-time.md) |
| **A change with no level** | Can a node of the last release meet this message, rule or file? | [Several fixes](fixes-lacked-their-level.md), [a keeper's rule](late-keeper-rule-had-no-level.md) |
