# A late copy of a refused commit landed without its batch

Status: fixed

- **Found by** an independent test of the core.
- **How it showed.** A store was out of service for good after one slow link.
- **Cause.** A refusal for a home did not settle the id, though homes can be given up.
- **Fix.** Every refusal of a commit settles its id, but for stale holders, which never become current.
- **Test.** `LedgerStateTest.aLateCopyOfARefusedCommitIsRefusedEvenIfTheReasonHasPassed`. It failed with the rule taken out.
- **Notes.** A store that an earlier release left in that state is not mended.
