# One crash of the source during a drain ends the states kept for a rollback

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** The drain exited 0, and `rollback` then found no state. The source had deleted its folder.
- **Cause.** The new replica passed over every state that it failed to fetch, as it does one for which it has no room.
- **Fix.** A broken transfer fails the copy, which is tried again. Only a state that a live peer has refused five times is given up, so that one unreadable file cannot keep a replica out. Splits and repairs take the same path.
- **Test.** `RollbackCheckpointsTest.aBrokenTransferFailsTheCopySoThatItIsTriedAgain`
