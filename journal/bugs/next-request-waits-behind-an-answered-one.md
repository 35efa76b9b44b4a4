# A request waited, uncounted, behind one that had been answered

Status: fixed

- **Found by** a study of why `FeatureFaultsTest` failed now and then. It fitted three of the seven late refusals that were seen.
- **How it showed.** A client got a 429, a 504 or a cancellation, and sent its next request on the same connection. That one got 429 after up to 3 s, although the gateway took it for new.
- **Cause.** An interruption answers at once, but the connection took no further request until the old handler had had its turn on the loop and returned. The next request then got a new arrival time.
- **Fix.** When more input comes on a connection whose request has been answered, that request leaves the connection, whoever answered it and whatever its handler is doing. From then on the handler cannot touch the connection's timer or send its answers to disk. A request that does wait behind another, because its client pipelines, has that wait counted in its age, so it is carried through and not refused late.
- **Also found,** by reading the same code: a success that was [held back](../reused-snapshots.md) past its deadline was sent after the 504. The client then took it for the answer to its next request. A response that has ended now stays ended.
- **Test.** `NextRequestTest`. All five cases failed before the fix.
