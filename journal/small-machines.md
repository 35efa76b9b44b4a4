# 48 machines of one core

**The question.** A whole copy of 300 million edges now takes 1.7 GB. Does it fit a 4 GB machine that also holds replicas, and is fitting enough for 15,000 queries a second within 40 ms?
One large machine cannot say: its processes share a page cache, its packets cost a tenth of these machines', and its cores are all alike.

**The answer.** It fits, and nearly suffices: 15,000 a second ran for ten minutes with nothing refused or wrong, at a **p99 of 42.5 ms, where 40 is the target.** Release 0.2.0 peaked at 14,000 there, and had 40 ms at 3,000.

All figures are single runs on virtual machines, with TLS, seed 21, 3 million draws and 5% writes. Three drivers of eight cores each kept to a third of the gateways. The seed was also used for tuning.
Hosts took up to 38% of a node's core and up to four of a driver's, and that changed by the minute.

## The first build

| | Seconds |
|---|---|
| As it was | 620, of which over 210 for the terms |
| With reading ahead, a tournament for rows, and a heap that moves its top in place for terms | 319, for a copy that was an eighth larger |

The three were not timed apart. A build with only the first was nearly done after about 410 s, one minute of which it shared with a rehearsal.

On loopback a build is bound by the processor. Here it fetched 13 MB a second and used a third of its core, since each of three threads waited for one run of pages after another. With up to six runs under way it used 70 to 80%.
Then comparing terms was 55% of their merge: the JDK's heap takes its top out and puts it back, which is about twenty comparisons among 133 segments.
What is left is a cache miss for each row's new id, which is half of the tables' time.
**The roofline is 37 times lower,** since the other gateways idle meanwhile. Sharing a build needs one dictionary first and then tables by machine; that was not built. Passing the copy on to 39 gateways took under 90 s.

## Memory

The builder came within 140 MB of the kernel's killer, and the others had 200 to 500 MB left once they served.

- **388 MB of one process was freed memory that the C library kept.** The JVM now trims it every ten seconds, and gateways had about 600 MB left.
- **After 320,000 small writes the same graph no longer fitted.** A new build took 1,831 MiB where the first had taken 1,621, against a limit of 1,797, and was thrown away after seven minutes.
  That is 13% for 0.3% more triples. [The cause](#why-the-copy-grew) was found later.
  Meanwhile under 300 MB of a 1,000 MB heap was live. The heap is now 18% of the machine, and the limit 2,147 MiB. No node had under 360 MB left, even during a load.

### Why the copy grew

A throwaway program built copies of the stand-in with 5 million edges, and added rows like those of the benchmark's writes: one insert for each 2,000 triples, at entities drawn evenly.

| Added | Bytes a quad | Of those, IRIs | Rows' sources |
|---|---:|---:|---:|
| Nothing | 4.70 | under 0.005 | 0.44 |
| Only the edges that are copied into another store | 4.76 | under 0.005 | 0.48 |
| Only the new entities | 5.18 | 0.45 | 0.44 |
| Both | 5.23 | 0.45 | 0.50 |

I had suspected the sources, and then that the dictionary fell into many pieces. Both guesses were wrong: the IRIs were in 38.
A new entity's IRI is an old one with a suffix, so it sorts among the numbered ones, and still fits their template. Each place of its suffix becomes a low digit of the whole piece. The numbers are then far apart, and every IRI takes 4.4 bytes where it took none.

**It was [fixed only later](bugs/longer-names-inflate-a-copy.md).** Ending a piece at each such term needs no new format. But one IRI in a hundred was of that kind, which makes pieces too short to be numbers, and at 300 million edges would make hundreds of thousands of them.
The cure is a piece that keeps its exceptions apart. That changes the format and the path that reads every term, which was too much for the last hours before a release. Neither was built. `DictionaryTest` has the case.

## The tail

At 15,000 a second gateways were half idle, and the three relays two thirds busy. A patch that was never committed timed each snapshot, and changed the paces while the cluster ran. Steps lasted 17 s; times are in ms.

| Relays | Change | Clients' p99, by driver | The wait for a snapshot: p50, p99 | A relay's own round: p99 |
|---|---|---|---|---|
| 3 | None | 38, 40, 73 | 11.4, 29 | 11 |
| 3 | Gateways ask every 10 ms, not 6 | 48, 49, 81 | 13.3, 29 | 12 |
| 3 | Every 14 | 40, 45, 73 | 14.8, 30 | 11 |
| 3 | Every 10, and relays ask all five members | 37, 41, 41; later 35, 49, 82 | 11.4, 23; later 12.7, 30 | 4; later 11 |
| 3 | Every 6, all five, and an earlier hedge | 49, 58, 85 | 12.9, 34 | 24 |
| **6** | **None (kept)** | 33, 42, 105; later 29, 34, 44 | 9.7, 24; later 9.1, 21 | 12; later 9 |
| 6 | All five | 30, 32, 47 | 8.8, 21 | 6 |
| 6 | A hedge after 1.3 usual rounds and 2 ms, not 2 and 4 | 28, 32, 38 | 9.5, 20 | 8 |
| 6 | Both | 29, 49, 52 | 9.5, 20 | 6 |

The rows with six also have later code for admission and for sending answers.

**I believed the first good result.** Asking all members cut a relay's p99 from 11 to 4, and five minutes later the same setting gave 20. The relays' own hosts had begun to take 10 to 20% of them, in pieces of about 20 ms, and no choice of members helps with that.
Only a second relay does, and a hedge is of no use while that one is 80% busy. So there is now a relay for seven gateways. With that room the other two changes gain about 1 ms each, which is within the noise, and neither was kept.
A round costs a relay 0.25 ms, of which our own code is under a quarter; the rest is the tunnel and the kernel.

What is left, in the ten minutes:

- The snapshot takes 9 of the median's 12.7 ms: two paces, and two round trips of 2 to 3 ms.
- A young collection stops a gateway for 15 to 19 ms every 5 s, and a mixed one for 30 to 60 ms about once a minute. About 1 KB of each write lives long enough to be promoted, on every gateway. [Part of it was removed later](survivors.md).
- A driver whose host takes two cores or more has a p99 over 50, whatever the cluster does.

With three relays, 30,000 a second were all answered for 17 s, at a p99 of 58 to 84, and most gateways were still a third idle.

## Faults

One run of 230 s at 10,500 a second, with one fault after another. No answer was wrong or stale, and no acknowledged write was missing. Drivers sent a query again after a second of silence. Without a fault, about one second in three has some driver over 40 ms.

| Fault | Each second's p99, worst driver | Queries refused or failed |
|---|---|---|
| A store's three machines, which are gateways too, paused for 2 s | 1,146, 827, then 38, 38, 35 | none |
| A gateway's power | 909, then 32, 33, 38 | none |
| A replica's power; it was also a relay | 50 to 250 until it was started again, mostly in its zone | none |
| The ledger's leader's power, with that relay still down | 102, 143, 113, then 50 to 120 for 35 s, through the restart of both | none |
| A predicate grown tenfold, by 6.5 million triples in 86 s | Mostly 35 to 130, and up to 614 as the copies began to take it in | none |
| A zone cut off for 25 s, from its driver too | 38 to 74 in the better of the other two zones | All of that driver's, none of the others'. It had 2,630 refused in the 2 s after. |

So **only the first two are back under 40 ms within 5 s.** A relay's gateways all turn to the other one in their zone, which then has as many as each of three had. Every gateway merges a load on its one core, beside its queries.
Whether a zone's own clients are refused at once was not seen, since they could not reach it.
