# The feed and the batched writes, tested independently

An independent test of [the feed](pushed-feed.md), [the longer memory of writes](settled-writes.md) and [the batches](write-wake-ups.md) read them against the promises, and recorded clients under faults.
**No answer was wrong or stale, and no acknowledged write was lost or applied twice.** Each run had three to seven cores of a shared machine, so its times mean little.

## Found and fixed

| What happened | Cause | Test |
|---|---|---|
| A gateway that was behind gave 500 to a token that it did not know | That token's snapshot is taken before the call has its job, which was asked whether to refuse | `BehindTheFeedTest` |
| A gateway that reached its relays and no replica was ready. One whose relay reached no replica was not | It believed the relay's census. It now asks one shard too, and all if the two differ. A cut from only some stores can still go unseen | `HealthRelayTest` |
| A reader jumped twice for one gap, and so dropped its caches and views twice | A former parent's late answer held a whole catalog. That now names the version which it could not go on from | `FeedFollowerTest` |

The last showed as `aGapInTheFeedIsAJump` failing one time in sixty. Our first guess was the test's own fault: a relay that jumps later than its reader rightly passes that on. The test now has every relay cross the gap first, and that alone left 7 failures in 600. With the fix there were none in 800.

`outlast-feed` is a new fault. It keeps a gateway away for 65 s and 16,640 commits, so that it must jump, which `miss-feed` no longer makes it do.

## Runs

| Checker, seed | What | Checked | Result |
|---|---|---|---|
| The model's, 701 | Relays; 13 ordinary faults | 12,356 answers, 5,401 writes | Held |
| The model's, 702 | Relays, two loops; 10 faults, with three lost ledgers, a split and a move | 10,305 answers, 3,841 writes | Held |
| The model's, 703, on 69a34d36 | Three packed nodes; 10 faults | 7,723 answers, 3,175 writes | Held |
| `faults`, 7101 | `outlast-feed` | 10,498 answers, 18,569 writes | Held |
| `faults`, 7131 | Three relays; a lost ledger, a crash of all, an empty disk, a pause, partitions and a relay down | 18,331 answers | Held |
| `faults`, 31, on 69a34d36 | The authors' run again, with `miss-feed` too | 53,345 answers | **One 429 of 4,842 took 1.1 s,** 30 s after the start and before any fault, on full cores. It fits [the known issue](bugs/cold-start-gives-timeouts.md), and was not traced. All else held |
| 48 writers with keys | Begun on 627170d0, and again on 0.3.0. Killed amid writes and upgraded; each member killed; the ledger lost twice, once with a replica | 69,592 and 48,046 writes, a tenth repeated | Each was there once, under its first version |
| By hand | A gateway paused for 4,800 large writes | It forwarded 83 queries and refused 2 while behind | All fresh |
| By hand | A first catalog of 220,000 names of 150 bytes, also with all relays restarted | | Served 7 to 23 s after the start |
| The simulation, from 910000 and 920000 | 360 storms, and 90 busy ones | | Held |

Of 110 scripts of earlier bugs, on 9656b4e3, 107 held and none showed its bug. Two are outdated by the kept log. The third sends nginx a DELETE with no length, which has been refused since 627170d0; with a length of 0 it held.

The ported tests of relays, rounds and settled writes are as strict as before, but for `RelayTierTest`: with one tier it allows 45 readers at 2,000 gateways, where two had under 24.

## Left open

- **A restarted member replays for long.** Raft's snapshot comes every 15,000 entries however full they are, which is millions of writes at the highest rates. Beside 15,000 writes a second on four full cores, 1.4 million took 26 s and about 2 million 34 s. [Snapshots now go by commands too](ledger-snapshots.md).
- **Members' heaps.** With 512 MB and about a million ids, a leader had 259 MB in use after a collection, and ran on. By arithmetic, both tables at their bounds and an image in the making would not fit. Keepers copy images by pages, and had 72 MB.
- **Seen once:** a gateway logged an internal error on its copy's thread, in a run in which the other gateway was killed twice. Its trace was lost, and a second run did not show it. No query failed.
- The scan that passed its deadline with seed 31 was not traced. That seed did not show it again.
