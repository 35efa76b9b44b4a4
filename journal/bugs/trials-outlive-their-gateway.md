# A stopped gateway's trials kept their memory

Status: fixed

- **Found by** the leak check of `CopyDifferentialTest`, in a full run.
- **How it showed.** About 300 KB did not come back, in 5 of 24 runs on full cores.
- **Cause.** A fiber that was waiting when its event loop stopped never ended. That was seen of trials, and held for views' upkeep, fills and every other fiber too. Wrong guesses were a closed replica that never answers, and a booking after the run's close.
- **Fix.** Once all loops of a group have ended, their unfinished fibers are unwound: each wait throws `CANCELLED`. Any sooner, one could answer a client wrongly, or free tables that its helper on another loop still reads.
- **First fix.** `Learner.close` cancelled its trials and waited up to 5 s. It covered only trials, and was removed.
- **Test.** `FiberTest.fibersGiveBackWhatTheyHoldWhenTheirLoopsStop`
