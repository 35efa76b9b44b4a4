# On a starved loop, younger requests overtook an admitted query until it was given up

Status: fixed

- **Found by** a study of why `FeatureFaultsTest` failed now and then. It gave four of the seven late refusals that were seen.
- **How it showed.** A query that needed 88 to 516 ms of CPU got 429 after 8.9 s of its 10. Meanwhile its gateway began and answered 136 younger requests.
- **Cause.** Nothing added up the work that a starved loop had accepted for good. And a slow query went first only from 1.25 s on, and then shared the loop equally with all newcomers.
- **Fix.** [One verdict, and then the oldest first](../one-verdict.md).
- **Test.** `SeatsTest`. Before the fix, the last of a burst took 6.2 s and a search among look-ups 4.8 s, against limits of 5 and 4.
