# The rule for a late keeper applied beside nodes of 0.4.0

Status: fixed

- **Found by** a reader of [that fix](late-keeper-with-a-higher-era.md). It was not shown with processes of 0.4.0.
- **How it showed.** A new member let a rival log give way at any level, where 0.4.0 stops for an operator.
- **Why that is unsafe.** No message or file changed, and eras keep two members' cold starts apart whatever their rules. But the rule counts on what only this release does afterwards. A leader of 0.4.0 retires, and so deletes, the log of a node that is no keeper in its own branch. A replica of 0.4.0 compares only version numbers, so it joins with the other branch's commits once the ledger has passed them.
- **Fix.** A cold start leaves a branch behind only from level 3 (`RivalBranches.LEVEL`), which it learns from the nodes that it hears.
- **Cost.** Until an upgrade is finished, such a keeper stops the ledger, as in 0.4.0.
- **Test.** `LateKeeperScenesTest.noLogGivesWayBeforeTheUpgradeIsFinished`. That class and `LateHeirScenesTest` had turned off the simulation's final check. `ForkedScene` now checks every step but the fork and its fence.
