# The fault checker was weaker than the manual

Status: fixed

Found by a reader of the checker, who listed its gaps.

| Gap | Now |
|---|---|
| A 429 could take 3 s, and one to a token's client any time | One second, measured at the client |
| No claim or created graph | The client `homes`. Their versions count for freshness. |
| No rights to write | The client `writers` |
| The ledger's faults came one by one, and four only if named | `ledger-mishap` draws them together, and all are in the usual set. `LedgerMishapsTest` runs three draws. |
| No fault aimed at the upper relays | `relays-down` |
| A later `misleading` learned no plan, and passed | The search had rejected that plan and backed off. The checker now has the shape forgotten, and fails a run that learns none. |
| `thrash` excused a plan that flips in calm times too | No class may lose a plan twice. Its first criterion, that no lease is lost, is not back, since that fails with no fault. |
| No test that the write gate spares an old request | `CallTest.theWriteGateSparesARequestThatIsTooOldToRefuse` |
| With one store, every backup was judged wrong | `VerdictTest.aBackupOfOneStoreHasEachTopicOnce` |

A seed without `--faults` now draws other faults than before. Naming the earlier kinds, in the order that its log lists them, repeats it.

**Tests that depended on real time.** The causes are from reading; none of these was seen to fail.

| Test | Cause | Now |
|---|---|---|
| `FaultsTest` | It holds a cluster to seconds, beside four other tests' clusters | It runs after them, beside `LedgerMishapsTest` only. A machine that is busy with other work can still fail it. |
| `DriverTest` | A query was sent again whenever its judge took 200 ms, perhaps for ever | The judge remembers its answers |
| `LoopShareTest` | A gap of 0.2 ms between two fibers began a new turn | Each fiber spends a turn, and the adding up is tested on made-up times |
| `DecidingTest` | Leases ran on the real clock, and a search could lose its 20 ms before it began | The guard takes a clock, and a turn makes at least one search |

[The runs](../fault-checker.md#the-checker-at-the-manuals-limits) say what it catches.
