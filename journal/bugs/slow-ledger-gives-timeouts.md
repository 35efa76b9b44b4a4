# Queries timed out, and were not refused, when relays or commits fell behind (J4)

Status: fixed

- **Found by** a run on 976 machines, past about 3,000 writes a second.
- **Tried.** Eight gateways, a relay and one member on five cores, with `timeout=5`. The driver's 1,200 writes a second, and a relay or member that was stopped for 99% of each half second, gave no timeout.
- **Pauses.** With the member stopped for 1.5 s at a time and `timeout=1`, a third of the queries timed out and none was refused, at two a second on each gateway. At 75 a second most were refused. A lane sheds only with a dozen late requests in hand.
- **Added.** After a slow snapshot a gateway times snapshots of its own (`SnapshotDelay`). While two in a row take longer than a request's timeout, that request is refused. `CallTest.aLedgerThatIsBehindGivesRefusalsUntilItHasCaughtUp` shows that for a steady delay.
- **Cause of the rest.** A snapshot counted only once it had ended, so a stall that was under way refused nobody.
- **Fix.** A stall counts while it lasts, and a request with less time than that is refused at once. One that meets a silent ledger before this is known gets 503 at its deadline.
- **Seen on real processes,** with the member paused for 1.5, 1.5 and 6 s and `timeout=1`: 32 of 128 timed out before, and none of 137 after. The run on 976 machines has not been repeated.
- **Tests.** `CallTest.aLedgerThatHasStalledForLongerThanTheTimeoutGivesRefusals` and `theFirstRequestToMeetAStalledLedgerIsToldOfIt`
