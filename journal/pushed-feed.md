# The feed, apart from the version

**Problem.** On [976 machines](thousand.md) a snapshot took three round trips, and past 3,000 writes a second queries timed out. Each round brought the changes with the version, uncompressed, from two members or through two tiers of relays.
A hedge asked for the same backlog again, and 16,384 changes were kept, which is under a second at 25,000.

**Decided.** A round asks for one number. Members deflate each executed batch once, and keep a minute of such blocks. One parent pushes them on a second connection, as the answer to a request that the reader always leaves open.

All figures are single runs on three cores of a shared machine, with every process on those cores. None is from real machines.

## A short tail still rides with the version

The plan had the feed wholly apart. But a gateway can use no version without its changes, so a round would then need a push and a new request beside its own two packets. At 0.1 ms a packet, a relay of 29 gateways that each take 100 rounds a second would go from 0.6 of a core to 1.2.
That was arithmetic, and the pure form was not built. So the parent adds what the reader lacks to its answer if that is at most 64 KiB, and pushes when 32 KiB has gathered, or after 0.75 s. It remembers how far it has sent, so neither way repeats the other.

A block that does not go on from the reader's version is dropped, and asked for again by offset. That made a buffer for reordering needless.

**What separating them broke.** A leader could name version 10, pause, and leave the reader unable to get a change that only it had. Before, the change came with the number. A round now aims at the *lowest* version that is some majority's highest, so the third member's answer releases it.

## Compression

Made-up records of 580 bytes, with three quads each. Bytes, and µs of CPU to pack and to unpack, for one record:

| Records in a block | Deflate, level 1 (kept) | LZ4, in Java | Zstandard, level 1, native |
|---|---|---|---|
| 4 | 185; 9.8; 2.2 | 212; 1.2; 0.55 | 187; 5.7; 3.3 |
| 16 | 154; 5.3; 1.4 | 187; 1.1; 0.5 | 144; 1.9; 1.3 |
| 64 | 140; 3.0; 1.3 | 168; 1.0; 0.45 | 124; 1.0; 0.6 |
| 256 | 134; 3.2; 1.1 | 161; 1.3; 0.5 | 113; 1.0; 0.45 |

Zstandard is best where it matters, by 0.7 µs on a gateway and 2 on the leader. It was not taken, since a node that cannot load its native library could not read the feed, and Netty's has a fallback. Deflate is in the JDK. The codec is confined to `Block`.
No dictionary is used: blocks are small only when writes are few.

## Decoding and the catalog

| µs and bytes allocated, for one commit | 32 shards | 4,096 shards |
|---|---|---|
| Decoding alone | 0.3; 1,750 | the same |
| With the catalog, cloning an array | 1.3; 4,060 | 3.0; 36,570 |
| With the catalog, as trees of sixteen | 1.35; 3,300 | 1.8; 3,380 |

With inflating, that is 2.5 to 3.1 µs. We had guessed that decoding was the cost; a quarter of it is. The floor, reading the bytes once and inflating them, is about 1.5. Listeners get a catalog for each commit, so it is not advanced a whole block at a time.
Prepared plans never did refit after each commit: they compare the summary and the layout by identity, and both stay the same objects.

## Rounds

`LedgerLoad`, before and after. Cores are those of the named threads alone, and bytes are all that crossed the loopback.

| 32 gateways, 3 relays, 1.5 ms a round trip, 5,000 writes and 1,500 snapshots a second | Before | After |
|---|---|---|
| MB a second | 127 | 29 |
| Thousand packets a second | 14.3 | 15.7 |
| Snapshot p50; p99, ms | 26; 115 | 13; 55 |
| Times that a gateway lost the feed and jumped | 64 | 0 |
| Cores of the relays' loops | 0.44 | 0.46 |

The three cores were full, so the latencies are those of a crowd. With 64 gateways and 1,000 writes a second the two were alike: 9.7; 38 against 9.3; 33. Loopback charges little for bytes, and TLS was off.

| One gateway of 8 loops, 60,000 snapshots and 200 writes a second | Before | After |
|---|---|---|
| The side loop, cores | 0.18 | 0.11 |
| The 8 loops, which also take the load's own wake-ups | 0.44 | 0.36 |
| Thousand packets a second, the writes' too | 8.7 | 5.9 |
| Snapshot p50; p99, ms | 1.4; 15 | 2.2; 10 |

Three changes went in together: only a loop's first caller in a round takes a lock, the side loop books its next round by itself, and the pace grows with the callers, to 2 ms at 60,000 a second. By the packets, the last is most of the gain.
The side loop now takes 1.8 µs a query. The price is the 0.8 ms in the median.

**Paces follow the load.** A member or relay used to give each reader 0.4 ms times their number, as if all were busy. At the target rate 852 gateways ask 18 times a second each, so that wait bought nothing. The pace now rises only as far as keeps the rounds at 2,500 a second for each core.

**One tier.** A query waits for its gateway's pace, which grows with a relay's readers, and its relay's, which grows with the relays. So there are as many relays as each has readers: 30 for 852 gateways, with about 9 ms each at the worst on one-core machines. That is arithmetic.
A write waits for up to 32 ms at its relay there, so that the leader gets under 1,000 bunches a second.

| 270 gateways in one process, 1.5 ms a round trip: snapshot p50; p99 in ms, and the relays' cores | Two tiers, 19 relays | One tier, 16 |
|---|---|---|
| 20 writes and 1,500 snapshots a second | 7.6; 19, 0.62 | 4.1; 26, 0.54 |
| 200 and 600 | 9.0; 45, 0.58 | 5.9; 47, 0.47 |

The median falls by a round trip and a pace. **The tail did not fall.** In the second row it is the collector of the one process that holds all gateways, which paused for 20 to 30 ms three times a second; in the first it was not traced.

**A wrong first try** pushed to every quiet gateway at each tick of 100 ms. In the second row's test that gave 8.7; 71, and 0.61 cores: the pushes outnumbered the rounds, and all fell together. Each reader now lingers by its own clock.

## Faults under load

No snapshot failed or was stale, and no listener missed or repeated a change. Each fault lasted 2.5 s in every 5.

| Fault | Gateways, relays, writes a second | Snapshot p50; p99; most, ms |
|---|---|---|
| A relay paused | 24, 3, 2,000 | 8.8; 28; 61 |
| A relay killed | the same | 7.1; 23; 52 |
| A follower paused | the same | 7.4; 23; 60 |
| The leader paused | 8, none, 6,000 | 4.3; 68; 141 |

This kernel has no `netem`, so the delay was added to each call inside the process, and no link's bandwidth was capped.

## Probes

`/ready` and `/metrics` asked every replica, node and member from each gateway. Where there are relays, each relay now asks once a second at most, and tells its gateways which replicas do *not* serve. Without relays there are under 32 gateways.
`/metrics` still lists every node on every gateway, and `/stores` still asks each replica, since it gives their lag.

## The fault checker

One run of 200 s, seed 31, on three packed nodes that were each a relay, with a delay, a partition, a lost ledger, a kill and a relay down. No answer was wrong or stale, and no write was lost.
**One check failed:** during the first delay, 40 s after the start, a scan that had sent 737 rows ran into its deadline of 10 s. It had its snapshot by then, and the three cores were overloaded. That was not traced further.
Another run, seed 32, had a pause, a pause of 90 s and two `miss-feed`s, and broke no promise.

`miss-feed` commits 600 large writes while a gateway is away, which used to overrun the feed. By their size they now fit, so that fault tests a replay. [`outlast-feed`](feed-under-faults.md) tests the jump.
