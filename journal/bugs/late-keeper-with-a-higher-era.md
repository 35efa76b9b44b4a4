# A keeper that returns with a higher era stops the ledger, and its write is not salvaged

Status: open

- **Found by** a tester of recovery.
- **How it showed.** Every disk but one keeper's was put back, and the cluster ran on. When that keeper returned, all stores stopped. After a forced start, `salvage` asked for `--accept-loss` and saved no patch of its acknowledged write, which stayed in `aside/`.
- **Cause.** By reading only. `Candidates.best` prefers the keeper's era, and then fails because members have entries that it lacks. `FoundReplica.agreesWith` may take the two branches for one, since their histories have the same name.
- **What was tried.** Two tests were drafted, but not seen to fail. No fix was tried.
- **Test.** None yet.
