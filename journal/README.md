# Design journal

One file for each key decision: the problem, the options with their numbers, and what went wrong.

| Part | Decisions |
|---|---|
| The reference point | [first-complete](first-complete.md) |
| Writes | [commit protocol](commit-protocol.md), [snapshot reads](snapshot-reads.md), [suspect starts](suspect-starts.md), [the ledger under load](ledger-under-load.md), [its leader](ledger-leader.md), [storage layout](storage-layout.md), [checked reads](checked-reads.md), [prepared loads](prepared-loads.md), [the cost of writes](write-cost.md), [backup](backup.md) |
| Losing the ledger | [rebuilding it](rebuild.md): a write is acknowledged once its replicas have synced its commit; [the roll call](roll-call.md): members ask the replicas after a cold start |
| Sharing fixed costs | [patient writes](patient-writes.md): independent writes wait to share syncs and Raft entries, Ratis stays, and relays form two tiers |
| Serving copies | [the copy](serving-copies.md): one merged store in each gateway, in which each store lags alone; [placement and forwarding](placement.md): planners pack shapes into groups, and holders send back compact rows |
| Queries | [shapes](shapes.md), [execution](execution.md), [round trips](round-trips.md), [source selection and the result cache](source-selection.md), [pushdown](pushdown.md), [EXISTS](exists-substitution.md), [text in and out](text-in-and-out.md) |
| The language | [values](values.md): where Jena and Oxigraph give an answer, so do we, and what must fail is refused; [rewrites](rewrites.md): the graph is a column, and subqueries start from their neighbours' keys; [spilling](spilling.md): operators give up their ids to one external sort |
| Learning | [predictor](predictor.md), [statistics log](statistics-log.md), [guard](guard.md), [choice during the run](choice-during-the-run.md): a join looks for another order only when the index shows a long list, and gateways search as one |
| Load | [admission](admission.md), [time slicing](time-slicing.md), [lost copies](lost-copies.md), [transport](transport.md), [process sizing](process-sizing.md), [sharing cores](cores.md), [scale](scale.md) |
| Checking | [workloads](workloads.md), [fault checker](fault-checker.md) |
| A gateway's own cost | [one core](one-core.md): G1 with huge pages replaces ZGC, handshakes are bounded, and a gateway rehearses before it is ready |
| Checking | [workloads](workloads.md), [fault checker](fault-checker.md): it replays what clients saw, from copies and from the stores, with all rights and with some |
| Large requests | [held loops](held-loops.md): a watch finds them, cursors give way; [wide loads](wide-loads.md) declare their names first; [long updates](long-updates.md) are checked by graph and can claim a turn; [SERVICE](service.md) sends keys and checks round answers; [rollback](rollback.md) reloads hard-linked files |
| Clients and companies | [whole answers](whole-answers.md): HTTP/1.0 peers wait for a length, and exports end with a mark; [draining, sign-on and audit](company.md): the policy lives in the ledger, and a token holds while its maker does |
