# A stopped gateway's trials kept their memory

Status: fixed

- **Found by** the leak check of `CopyDifferentialTest`, in a full run.
- **How it showed.** About 300 KB did not come back, in 5 of 24 runs on full cores.
- **Cause.** Closing the learner left its trials running. If the event loops then stopped while one waited for a store, it never ended. Wrong guesses were a closed replica that never answers, and a booking after the run's close.
- **Fix.** `Learner.close` cancels its trials and waits for them. Cost: a stop can take up to 5 s longer if a trial's store or the ledger is down.
- **Test.** `CopyDifferentialTest`, which showed it only now and then.
