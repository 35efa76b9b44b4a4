# A replica's short pause got a small burst of heavy queries refused

Status: fixed

- **Found by** an independent test of [the fix that caused it](heavy-burst-times-out.md).
- **How it showed.** With a replica paused for 0.45 s, 2 to 10 of 12 queries of a second got 429, though all could have ended in time.
- **Cause.** The first report after a stall counted all of it as slowness, and the forecast carried that over the whole queue.
- **Fix.** A gap of over 250 ms between two reports is left out of the pace. A shorter pause still counts.
- **Test.** `LaneTest.aStallAtTheStartOfASmallBurstRefusesNobody`, with a stall that ends before the forecast
