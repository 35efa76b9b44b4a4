# With no leader a write took six seconds to fail

Status: fixed

- **Found by** an independent test of the fixes to recovery.
- **How it showed.** 6.0 s, while a majority answered queries. The manual says about four.
- **Cause.** Only a missing majority ended the wait early.
- **Fix.** A command that has waited 3.5 s fails if no node has taken commands for a second.
- **Test.** `CommandSenderTest.withNoLeaderACommandFailsInAboutFourSecondsAndHasNoEffect`. It failed before the fix.
- **Notes.** A command that a relay holds still waits for that relay, up to six seconds in all. Failing it sooner was tried, and turned "not applied" into "unknown". Cost: an election of 3.5 to 6 s now fails small writes.
