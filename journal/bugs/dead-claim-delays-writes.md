# A dead gateway's right of way delayed loads after every gateway start

Status: fixed

- **Found by** an independent test of writes.
- **How it showed.** Lone loads took 15 s, minutes after the crash.
- **Cause.** Only its owner removed the claim, and each new process timed it afresh.
- **Fix.** The ledger's members time it too, and the leader removes it (`LeaseExpiry`).
- **Test.** `LeaderReachTest.aLeaseThatItsOwnerLeftBehindIsRemoved`
- **Notes.** A time of day in the claim was rejected: it would need clocks that agree.
