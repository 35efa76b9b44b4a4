# Transport between nodes

## The problem

At 30,000 queries a second and about ten round trips each, one machine carries some 300,000 calls a
second among 85 processes. The budget is 0.8 ms of CPU for a whole query, so a call's cost matters more
than its latency.

## The design

Each event loop has its own connection to each peer, made on first use. A call is written, answered and
completed on one thread, so it takes no lock and wakes no other thread in its process. Frames gather in one
buffer for each connection, which is written once at the end of the loop's turn. Timeouts share one sweep
for each loop.

The alternative, one connection for each pair of processes, would give fuller packets but costs two
hand-overs between threads for a call. It was [built later, and lost](round-trips.md).

## TCP against Unix sockets

One caller loop and eight server processes, 200-byte requests and 1,000-byte replies, each call to a random
server. CPU is that of all nine processes. Three rounds of 3 s after a warm-up round, alternating, on a
32-core virtual machine that was lightly used by others.

| Calls in flight | Transport | Calls a second | CPU a call, µs |
|---|---|---|---|
| 4 | TCP on loopback | 45,800, 45,300, 40,400 | 44.9, 44.9, 52.6 |
| 4 | Unix socket | 51,800, 51,600, 49,100 | 37.2, 37.4, 39.5 |
| 64 | TCP on loopback | 278,000, 279,700, 222,900 | 8.9, 9.3, 10.2 |
| 64 | Unix socket | 297,900, 268,300, 238,500 | 8.0, 9.1, 9.2 |

Unix sockets save 17 to 25% when calls travel alone, and 2 to 10% when they share packets. A local cluster
uses them. They are in Linux's abstract namespace, which also ends clashes of internal ports, stale socket
files and the limit on a socket path's length. TCP stays, for real machines and for `--node-port`.

The larger finding is between the rows. A call that travels alone costs four to five times one that shares
its packet, on either transport: the cost is in waking a sleeping process, not in the network stack. With 72
replicas most calls travel alone. So a round trip saved in a plan is worth about 37 µs, and nothing left to
tune in the transport is worth as much.

## Peers that stop answering

A partition or a paused process closes no socket. TCP's retransmission interval doubles, so after a long
partition an old connection can stay mute long after the network has healed. A connection that has sent
something and heard nothing pings after 1 s, and is dropped after 5 s.

- Failing the connection whenever a call times out would be simpler, but long polls and slow handlers are
  silent on a healthy connection. A ping tells the two apart.
- Silence is counted in the loop's own ticks, so a process that was itself paused does not blame its peers.
- A ping can wait behind a 64 MiB request on a slow link. So the serving side also answers every 256 KiB
  that it reads.
- After a failed attempt, calls fail at once for 10 to 200 ms. A new attempt takes calls again, until it has
  itself stalled. Failing every call until a probe succeeded would fail a rare caller's one call to a peer
  that recovered an hour ago.

The price is that a waiting long poll is pinged about once a second. With that and their own timers, 72 idle
replicas used 0.5 of a core in all.
