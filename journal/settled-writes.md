# How long ids and keys last

**Problem.** The ledger kept 250,000 write ids and as many idempotency keys. At 25,000 writes a second that is ten seconds, so a load could not commit, and a client's retry applied twice.

**Decided.** A key goes once it is past both 250,000 and five minutes, and in any case past a million. The floor of ids trails by 70 s, and by at most 2 million versions.

- **Ages are counted in the leader's ticks,** not by the `millis` of entries. Wrong clocks are in the fault model, and a leader whose clock is an hour ahead would end every age at once. Ticks were already in the log.
- **The floor does not wait for a count.** Replicas discard abandoned batches once they are below it, so on a quiet cluster they would stay for ever.
- **Both tables are packed into arrays.** The stored form is the same.
- **An earlier release's log is replayed by the old count,** or a commit that it refused as expired would apply.

**Turned down on paper:** a short floor for small writes, which are over in seconds, and a long one for loads. An abort does not say which kind its id was, so it could be answered "given up" for a write that had committed.

| After 5 million writes, one run on a shared machine | Linked maps of 250,000 | Packed, to the new bounds |
|---|---|---|
| No keys: heap; µs a write | 15 MB; 0.3 | 65 MB; 0.8 |
| Its image, and the time to encode it | 4 MB; 5 ms | 31 MB; 42 ms |
| All with keys: heap; µs a write | 73 MB; 1.3 | 83 MB; 2.2 |
| Its image | 13 MB; 55 ms | 52 MB; 62 ms |

**The cost** is that image, which holds up a member's entries once in 15,000 of them, and which keepers write too.
At 25,000 writes a second that all have keys, keys and the floor last 40 s.
