# Reading data that is larger than memory, checked

## The problem

Segments past half the heap were mapped. A mapping shows whatever happens to its file, so a flipped bit
could reach an answer until the scrub came by, at 20 MB a second. The manual said so, which is no fix.

## Options

- **Checksums in the file, checked on a page's first touch.** It needs a new format, and proves nothing
  about the second touch: the kernel may have read the page again in between. Not built.
- **Copy everything.** Right, but data must then fit in memory.
- **A cache of checked pages** (11a49f1, kept). A file is read in full when it is opened anyway, so each page's
  checksum is taken then and kept in memory, 12 bytes for 4 KiB with its place. The format did not change.

Readers of the cache take no lock and write nothing. They read a page's ticket, then the bytes, then the ticket again.
Slots are reused oldest first, because marking use would be a write on every read.

`StorageMeasurement`, 12 million generated edges, 262,144 random keys, nanoseconds. The four ran at the same time on
one core each of a busy machine. Mapping is in aa72177.

| | Term to id | Id to term | `s p ?` | `? p o` | `s p o` | Scan, an edge | Merge, s |
|---|---|---|---|---|---|---|---|
| Mapped, unchecked | 589 | 179 | 663 | 708 | 848 | 18 | 8.2 |
| Copied whole | 635 | 213 | 747 | 766 | 1,025 | 21 | 9.5 |
| Pages, all in the cache | 740 | 347 | 1,068 | 895 | 954 | 29 | 10.9 |
| Pages, a quarter in the cache | 780 | 306 | 1,878 | 1,795 | 2,082 | 30 | 11.1 |

In an earlier run copies were between 17% quicker and 8% slower than the mapping on these probes, so that gap is within the noise. The first
page cache scanned at 53 ns, which we put down to the JDK checking bounds and liveness on every read; reading through one constant segment cured most of it.

Pages cost more than a whole copy even when they all fit, so both stay: a segment is copied while there is room.

## What the first 300 million edges showed

`PagedFile` was 6% of the replicas' CPU although memory was free. A merge's output was opened while its inputs
still held the budget, so it was paged for good; and the merge's own scan had grown the cache, which never shrank.
Inputs now give up their share when the output is written, and the cache hands slots back.

The largest store (1 GB) also outgrew its even share of a local machine (712 MB) while 70 GB lay free. A larger share for
all would overcommit a machine whose stores are all large. So past its budget a process copies while half the machine's memory stays
available, and asks again every 4 MiB, because 72 processes start at once and would all be told yes.
