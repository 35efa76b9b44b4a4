# A salvage exported the wrong branch if both ended at one version

Status: fixed

- **Found by** reading, while [a late keeper](late-keeper-with-a-higher-era.md) was fixed. A test then showed it.
- **How it showed.** Disks were put back, and both branches gave one version to their last write to a second shard. The lost log had that write only in its image. The export had the present branch's write in its place, and listed no loss.
- **Cause.** On nodes that keep no log, only a folder's last version told its branch.
- **Fix.** A folder is of the present branch if its log has a commit that only the present ledger lists, or if it ends where only the present branch does. The ledger lists a commit until every replica has applied it, which the late one has not. If folders still differ and no log decides, the salvage says so and changes nothing without `--accept-loss`. Since then, what most voters have counts as the present branch too.
- **Test.** In `LateNodesTest`: `aSalvageTellsApartTwoBranchesThatEndAtOneVersion`, `ifNoLogTellsTwoBranchesApartMostVotersDo` and `ifNothingDoesASalvageSaysSoAndSavesBoth`.
