# A cancelled write committed just after its timeout

Status: fixed

- **Found by** an independent test of the late fixes.
- **How it showed.** With its replica paused, a write with `timeout=3` was cancelled at 1 s. The replica resumed at 4 s, and the write answered 200. So did one that was cancelled after its timeout.
- **Cause.** A cancellation was told from the timer by whether time was left.
- **Fix.** The timer has its own call, `Deadline.expire`. A cancellation or a closed connection counts whenever it comes.
- **Test.** `CancelledUpdateTest`. Its late cancellation failed before; its early one did not, since a store that is cut off is asked again in time, unlike a paused one.
