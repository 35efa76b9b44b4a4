# Splits, moves and loads on starved cores

## The problem

`FeatureFaultsTest` failed three times on a host that was 2.4 times slower than usual. Writes got 503 around a split and a kill, and once too few answers came from serving copies.

The same command on two cores, at 0.5.0, showed all of it and more:

| Symptom | Count | Cause |
|---|---:|---|
| Writes got 503 while halves opened | 17 | [A voter that was not ready counted as down](bugs/unready-voters-taken-for-dead.md) |
| Queries got `STORE_UNREACHABLE` | 2 | [They gave halves 4 s to open](bugs/queries-wait-for-halves.md) |
| The cluster did not recover in 120 s | | One split followed another, and [a node was not ready during each](bugs/splits-keep-nodes-unready.md) |
| Loads ran past their deadline, and copies gave under 40% of the answers that they might | 87 | [Copies took in small loads page by page](bugs/copy-falls-behind-on-busy-gateway.md) |

## Where a split's pause goes

Writes to a shard wait from its split until a majority of each half serves. Timed on one node of that cluster:

| Step | Seconds |
|---|---:|
| The ledger gives the half an incarnation | 0.2 to 2.9 |
| The folder opens, and the parent's files are linked | 0.3 to 0.5 |
| The half waits for its parent's history, then asks its peers for the files of running loads | 1.0 to 1.9 |

The wait for the history is limited to a second, and always used all of it. A half no longer waits for it, since readers of changes wait for themselves.

## Choices

- **A late voter is outwaited for 10 s,** like a silent one. Waiting for the whole of a longer timeout was rejected: a replica that refills an empty disk is late for hours, and its writes would hold their permits all that time. The cost is that a store whose replicas are up but stuck fails a write after 10 s, not 3.
- **Reads go to the parent.** A longer wait in the gateway would have made them slow instead of failing them.
- **A load with a short timeout waits a second for copies.** It had waited a third of its time in each round. Two loads with a timeout of 10 s still failed after the other fixes: each had waited about 3 s, met a split, and then waited again. The cost is that a starved copy lags for longer after such a load.
- **Staging several loads at once** was not tried. The copy's accounting of memory assumes one.

## Result

One run each, on two cores of a shared machine, before [the changes to admission](pace.md). The fixes were not timed apart.

| | 0.5.0 | With these fixes |
|---|---:|---:|
| Writes that failed | 104 of 3,276 | 1 of 4,387 |
| Queries with `STORE_UNREACHABLE` | 2 | 0 |
| Share of the possible answers that came from copies, once loads had queued | about 30% | about 75% |
| From a half's files being linked until it serves | 1.0 to 1.9 s | 0.1 to 0.6 s |
| Recovery | Not seen | Seen |

The write that failed began its commit with 1.2 s of its timeout left, and met a split. That run still **failed,** also for late 429s and for six scans that ran past their deadline.

## Wrong guesses

- That the kill caused the 503s. The first came before it; the kill only takes away the spare voter.
- That a first build was late in this test. It is built before any data is loaded, in under a second. The copy fell behind afterwards.
