# A store could keep the wrong write where a version was given twice

Status: fixed

- **Found by** reading, while the simulation was written.
- **How it showed.** A forced start may adopt an old log's tail, which takes versions that a later era gave to other writes. After `salvage --discard`, a replica that had flushed such a version would keep the other write. The wrong answer was not reproduced, only the offer of `--discard` that leads to it.
- **Cause.** Flushed data has versions and no write ids, so `CommonPast` cannot compare it.
- **Fix.** `--discard` is refused if both branches gave out the version after their last common one. A load gives the store new shards, and [saves the other side](salvage-keeps-one-side.md).
- **Cost.** A standby cannot load, so in this case it must be made again.
- **Test.** `SalvageTest.aStoreCannotGoOnIfBothBranchesGaveOutTheSameVersions`, which failed before the fix.
- **In the simulation.** Its operator went on discarding where the command now refuses, and storm 2300444 met this bug that way. It now refuses too, if a lost write to the store has a version that was given again.
