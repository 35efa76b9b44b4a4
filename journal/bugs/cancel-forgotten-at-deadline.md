# A cancelled write commits just after its timeout

Status: open

- **Found by** a tester of the late fixes.
- **How it showed.** With its replica paused, a write with `timeout=3` was cancelled at 1 s. The replica resumed at 4 s, and the write answered 200.
- **Cause.** `Deadline.isCutShort` turns false again once the deadline has passed.
- **Fix.** None yet. `cancel` should record whether time was left.
- **Test.** None yet.
