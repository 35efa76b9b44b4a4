# The promises of 0.6.0, checked from outside

No answer was wrong or stale, and no write was lost. **P5 did not hold:** on clusters that were short of CPU, some 429s took up to five seconds.

## Method

A checker that shares no code with the product or with `hindsight faults` recorded what its clients sent and got back. It compared each answer with its own model at the answer's version. Nodes were killed, paused, cut off, and restarted with old or empty disks. Their clocks ran from 0.15 to 3 times as fast as they should, or jumped by up to twelve years.

A run also failed unless its new paths had served. Metrics showed that for store tables, direct and relayed rounds, reused snapshots, waiting reads and reasoning, and `explain` showed it for merged rows. The record showed it for small writes, named queries, path search, `sameAs` and sources. The refreshing gateway was killed during a fetch. The checker objects to each of eleven kinds of spoiled history.

## Results

At cb0b10091, with seed 7107, eight clusters ran side by side, each on three or four cores that were full. They gave 158,149 exact answers and kept 17,465 writes.

| Cluster | Answers | Late 429s |
|---|---|---|
| Five members and relays | 13,140 | 4 |
| Members that are full, so that rounds overflow to relays | 17,420 | 0 |
| Reused snapshots, with clocks within a tenth | 13,776 | 1 |
| Store tables, and a surge of an unseen heavy shape | 5,842 | 5 |
| Wrong clocks | 7,907 | 3 |
| Upgrades from 0.5.0, one node at a time, with whole copies and with groups | 89,782 | 0 |
| An upgrade from 0.4.0 after a crash, with faults at level 1 | 10,282 | 0 |

A bug in the checker ended three of the ten readers of the third cluster. One constant of the warm-up changed afterwards. At that commit, 0cf8e1239, the cluster with store tables gave 19,844 exact answers, and 24 late 429s in its surge.

These held at cb0b10091 too:

- Real builds of 0.1.0 to 0.5.0 each wrote about 65,000 quads. Their backups restored whole. Their folders, stopped or killed under writes, opened whole with tokens and keys.
- A cluster of 0.4.0 refused a node of 0.6.0, and left its folder unchanged. It then went to 0.5.0 and to 0.6.0 under writes.
- `backup --follow --keep` was killed 13 times. The oldest version of its window restored, and a standby that had fallen behind caught up.

## Clock rates in `hindsight faults`

libfaketime sets the monotonic clock back, by seconds, when a running process's rate changes. So `clock-rate` restarts its node. It has its own option, so that earlier seeds draw the same faults.

Seed 71 ran three times, with no wrong answer or lost write. On eight cores it kept every promise. Twice before, on six cores that many other programs shared, it had late 429s, and once a gateway lost the ledger for seconds. None of that was during a clock fault.

## Found on the way

- `backup --follow --token-file` kept an expired token if an outage of 30 s began just before the file was refreshed. That is fixed.
- A renewal may miss a waiting read, or a request whose text is still arriving. Either then ends with 401.
- Of the test changes since 6a48541ca, one was less strict: a test in `CallTest` is skipped when its loop was starved. `QuickRunTest` now checks that rule in virtual time, on a free loop and on a starved one.

## Not checked

Power cuts, full disks, forced starts, splits, TLS, P4, more than six gateways, sources that are endpoints, reasoning beyond subproperties, and dated idempotency keys.
