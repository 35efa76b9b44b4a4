# Compressing answers

**Problem.** A one-core machine's network carries about 7,000 answers of 15 KB a second, and a packet costs it about 0.1 ms. Gzip was the only coding, and the memory of its stream was not booked.

**Measured** on one thread, as the best of eight passes over the drug data's known answers of 1 KiB or more, in JSON.

| µs an answer, and times shorter | 37 answers under 24 KB, mean 6.7 KB | All 58, mean 59 KB |
|---|---|---|
| gzip, level 1 | 61, 12.7 | 256, 23.2 |
| **zstd, level 1, with a kept context** | **18, 13.8** | **95, 28.7** |
| zstd, level 1, with a new context | 123, 13.9 | 94, 28.8 |
| zstd, level -1 | 15, 11.6 | 89, 23.8 |
| zstd, level 3 | 24, 13.8 | 97, 28.8 |

The machine was busy, and an earlier pass took 115 and 192 for the two at level 1. A short answer so goes in one packet and not five, for 18 µs. No run over a real network was made.

**Decided.**

- A client that names zstd gets it, at level 1 with a window of 128 KiB. A wildcard stands only for gzip.
- Each loop keeps one context for whole answers. A streamed answer has its own, and books 1 MiB for zstd or 288 KiB for gzip. If there is no room, it is sent as it is.
- A streamed answer is one frame, flushed after each part. A frame for each part would need no memory between parts, but a client that stops after the first would take a cut answer for a whole one.
- A client on the same machine gains nothing, but gets what it asks for, since it may be a tunnel or a proxy.
