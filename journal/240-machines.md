# 240 machines of one core

**The question.** On [48 machines](small-machines.md) the gateways had room, and the ledger's leader was two thirds busy at 750 writes a second. What gives way first on the way to 75,000 queries and 3,750 writes a second, and is the excess refused or left to time out?
Packets are most of a relay's and a member's work there, and on one machine they cost a tenth.

**The answer.** 75,000 a second were all answered, but **no rate had a p99 of 40 ms,** and past that rate requests timed out in the drivers. Release 0.1.0 peaked at 26,400.

This is one run of 89bf8ff9 in the default layout: 196 gateways, 15 relays, 5 members and 24 store machines, with 300 million edges, a new seed (29), TLS, 5% writes and 3,400 connections from eight drivers. No answer was wrong.
The load took 68 s, the one build 337 s, and passing it to 195 gateways 90 s. Each step lasted 12 s, in this order, with no traffic before the first. Times are in ms.

| Offered | p50 | p99 | Writes' p50 | Failed |
|---|---|---|---|---|
| 4,800 | 14 | 60 | 69 | |
| 15,000 | 15 | 65 | 103 | |
| 30,000, twice | 20, 19 | 97, 84 | 104, 108 | |
| 45,000, twice | 22, 19 | 100, 83 | 101, 100 | |
| 60,000 | 21 | 93 | 114 | |
| 75,000 | 72 | 819 | 232 | |
| 100,000 | 1,753 | | 1,851 | 19% |
| 150,000 | | | | 53% |
| 15,000, twice | 13, 12 | 461, 52 | 83, 74 | |
| 30,000 | 16 | 70 | 83 | |

- **The connections run out first, by arithmetic.** 3,400 of them carry 75,000 queries and 3,750 writes a second only if those take about 35 and 200 ms. The rest wait in the driver. A gateway has 17 connections, so it sees no queue and refused next to nothing.
- **Near that rate the leader was 90% busy,** and the other members 66 to 85%, counting what their hosts took. Relays were 54 to 76% busy, and the median gateway half.
- **Writes are only a part of the tail.** I had expected the feed. Without any, the drivers' p99 was 39 to 47 at 15,000, and 59 to 146 at 75,000, but for one with 750.
  Members and relays are over half busy with rounds at any rate, because the pace gives each 2,500 a second. That is the load at which three relays set the tail on 48 machines. A lower budget for rounds, and members with two cores, were not tried.
