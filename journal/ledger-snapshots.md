# How often a ledger member takes a snapshot

Ratis took one every 15,000 entries, however full they were. Beside 15,000 writes a second, a restarted member [replayed 2 million writes in 34 s](feed-under-faults.md).

One thread gave a `LogStateMachine` entries of 150 commits, up to 2.25 million. The machine was shared, so these are CPU times, from the first million on.

| | Without idempotency keys | With a key each |
|---|---|---|
| Replaying a commit | 5 to 6 µs | 8 to 9 µs |
| The snapshot | 20 to 23 MB | 52 MB |
| Encoding it | 50 to 60 ms | 100 to 150 ms |
| Writing it, with its digest | 80 to 100 ms | 160 to 320 ms |
| Loading it | 0.5 s | 0.9 to 1 s |

A snapshot holds up writes, and no query. The rest is worked out from those figures, for 15,000 writes a second:

| A snapshot after | CPU of a restart, at most | Share of the time that writes wait |
|---|---|---|
| 2 million commands, as before | 12 to 18 s | 0.1 to 0.3% |
| **500,000** | 3 to 5 s | 0.4 to 1% |
| 100,000 | 1 to 2 s | 2 to 5% |

The floor is the time to load the snapshot. Below 500,000 the waits would set the writes' p99. Under about 4,000 writes a second the entries still come first, so nothing changes there.

`EraGroup` asks Ratis for the snapshot, so it is taken on the same thread as before, and the log is purged as before. Writing it on another thread would more than halve the wait, but that races with a snapshot from the leader. It was not built.

Under `LedgerLoad` at 10,000 writes a second, the first snapshot came at entry 1,272. `LedgerChurnTest` passed five seeds with a snapshot due after every five commands. A restart was not timed again on a whole cluster.
