# Heavy queries that waited

**Decision.** Long fibers rest only for steps that end in a wait or an answer. A long run that reads only the serving copy moves to an idle event loop if its own is busy.

## The problem

The slowest heavy queries took 2.5 to 5 s, while six clients kept three of eight cores busy. Sent alone, one chain took 74 ms. Among three clients on four cores its median was 344 ms, so it was waiting, and for no core.

There were two causes.

- **Long fibers rested for other heavy queries.** A fiber is light for its first 10 ms, and on a contended machine long fibers leave light ones six times the light load, for the kernel and for other processes. The first 10 ms of every heavy query counted as that load. At 15% of a loop, a long fiber got a tenth of a core, and the rest of the core idled. A machine counts as contended for a second after a loop has waited for a core.
- **A query ran on its connection's loop.** With six queries on eight loops, each shares its loop about half of the time.

The heavy-query permits were not a cause: a loop has three, and three clients were enough to show the problem.

## Options

| Option | Verdict |
|---|---|
| Rest only when the machine's cores are nearly all busy | Not built. Resting itself makes cores idle, so the sign would flip back and forth. |
| **Leave out steps that end because their slice is over** | Chosen. Such a step has asked nothing of the kernel or of another process. A stand-in query's steps end in waits, so it is protected as before. |
| Resume a fiber on another thread | Not built. Compiled code may keep the current thread across a yield, and Netty's state hangs on that. |
| Move a connection to another loop between requests | Not built. The next request on the old loop would meet the same problem. |
| **A guest fiber on an idle loop** | Chosen. The caller waits, and does for its guest what must stay at home: writing rows, planning again, and telling admission every 8 ms. |
| Split more joins among idle cores | Not built. Parts cannot merge each other's rows, so they repeat work, and no query needs it to end within a second. |

A run moves only at its start, and only if its plan has lately taken over about 2 ms. A light query pays one comparison for this.

## What it gains

Three clients on four cores of a busy machine, at 5 million edges. These are single runs of 40 s, with no change to the engine between them. The two changes were measured together.

| | Queries a second | p99, ms | Slowest, ms | Cores busy |
|---|---|---|---|---|
| Before | 83 | 537 | 3,342 | 2.2 |
| After | 159 | 128 | 979 | 3.1 |

The slowest answers that were left were paths that really took that long. [Sides and sampled paths](sides.md) deals with those.

## Not done

- A query that reads the stores stays on its loop, since its calls belong to that loop's connections.
- A download that waits for a slow client still counts as its loop's computation, so no guest goes there.
