# A gateway far from the ledger refused queries while half idle

Status: fixed, up to about 70% of a loop

- **Found by** the run on 48 machines, with 80 ms between gateways and ledger. About a fifth of the queries got 429.
- **Cause.** A round returns all the queries of its 80 ms at once. That batch was longer than the 10 ms which a drained queue may have, so the queue seemed to stand.
- **Fix.** A loop notes the least time that a snapshot has lately taken, and does not count that much work (`LeastTrip`). Twice as much served 7% more under overload, but let the queue swing to 1.4 s.
- **Test.** `DistantLedgerTest`, in virtual time. At 70% of a loop, 19% were refused before and none now. It has not been run on machines again.
- **What remains.** At 85%, 14% are still refused, against 36% before. Newcomers queue behind a batch before they ask for their snapshot, so the loop idles for a trip after each batch. Asking on arrival would cure that.
