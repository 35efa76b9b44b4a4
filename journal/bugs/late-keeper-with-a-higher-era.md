# A keeper that returned with a higher era stopped the ledger, and its write was not salvaged

Status: fixed

- **Found by** tests of recovery.
- **How it showed.** Every disk but one keeper's was put back, and the cluster ran on. When that keeper returned, all stores stopped. After a forced start, `salvage` asked for `--accept-loss` and saved no patch of its acknowledged write, which stayed in `aside/`.
- **Causes.**
  1. A cold start took the log with the highest era, and then refused it, since it lacked what the members had executed. The keeper's replica also counted as ahead of every log.
  2. A salvage told folders apart by the names of their histories. Here both branches have one name, and the same versions. Where the lost log had a write only in its image, the export took the other branch's commit in its place, and reported no loss.
  3. The replica can fence its store before its keeper has set the log aside. A salvage in between found no log, and asked for `--accept-loss`.
- **Fix.**
  1. Where a log has a higher era than a settled entry of its own history that it lacks, the nodes decide (`RivalBranches`): first the side with most members and a keeper that has not restarted, then the one with more keepers, then more members. The late keeper sets its log aside and fences its own stores, as one with a lower era does.
  2. For versions that both branches gave out, a folder is of the branch that its node's keeper had. Failing that, a folder that ends at a branch's last commit is preferred to one that does not.
  3. A salvage waits up to 20 s for such a keeper.
- **Tests.** `LateKeeperScenesTest` for the first, and `LateKeeperTest` for the second. The third is a race, which `SalvageRacesTest` forces. On real processes only the first was seen again before the fix.
- **Cost.** The return still causes one cold start. A salvage asks each keeper once more.
- **What came of it later.** The rule is [behind level 3](late-keeper-rule-had-no-level.md). A [late replica that keeps no log](late-replica-holds-up-a-cold-start.md), [branches that end at one version](salvage-exports-the-wrong-branch.md) and [`--discard`](discard-refused-after-late-keeper.md) have their own fixes. An exact tie between two sides still waits for an operator.
