# How long ids and keys last

**Problem.** The ledger kept 250,000 write ids and as many idempotency keys. At 25,000 writes a second that is ten seconds, so a load could not commit, and a client's retry applied twice.

**Decided.** A key goes once it is past both 250,000 and five minutes, and in any case past a million. The floor of ids trails by 70 s, and by at most 2 million versions.

- **Ages are counted in the leader's ticks,** not by the `millis` of entries. Wrong clocks are in the fault model, and a leader whose clock is an hour ahead would end every age at once. Ticks were already in the log.
- **The floor does not wait for a count.** Replicas discard abandoned batches once they are below it, so on a quiet cluster they would stay for ever.
- **Both tables are packed into arrays.** By their layout, a linked hash map takes 110 to 130 bytes an entry in three or four objects, and this takes 40 to 50. So the bounds come to 130 MB where they were 60. The stored form is the same.
- **An earlier release's log is replayed by the old count,** or a commit that it refused as expired would apply.

**Turned down on paper:** a short floor for small writes, which are over in seconds, and a long one for loads. An abort does not say which kind its id was, so it could be answered "given up" for a write that had committed.

**The cost.** An image of the state has about 17 bytes for each id and 44 for each key: 34 MB after 80 s of 25,000 writes a second, where it was 4. What that adds to the pause of a snapshot was not measured.
At 25,000 writes a second that all have keys, keys and the floor last 40 s.
