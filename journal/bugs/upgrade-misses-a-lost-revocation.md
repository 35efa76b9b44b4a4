# The upgrade from 0.3.0 did not notice a ledger that had lost only a revocation

Status: fixed

- **Found by** the migration's author.
- **How it showed.** If all members were put back between the old release's last stop and the upgrade, the cluster started without the later changes of tokens and settings.
- **Cause.** The first start compared the old log only with the shards' commits.
- **Fix.** A replica node also reports the version in its old dossier, while that file exists. The start refuses a log that lacks it, and says to go back and rebuild.
- **Test.** `OldFoldersTest.soIsAnOldLedgerThatLacksAVersionWhichANodeHasNoted`, which failed before the fix. It writes the later version into a kept folder's dossier.
