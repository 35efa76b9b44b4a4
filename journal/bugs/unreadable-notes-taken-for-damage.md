# A keeper forgot its promise and fences if it could not open its notes

Status: fixed

- **Found by** reading the code.
- **Cause.** Any error counted as damage, also one of too many open files. The keeper then wrote empty notes over the sound ones. A shard's provenance was read in the same way.
- **Fix.** `SealedFile.readIfIntact` tells a file that cannot be opened from a damaged one. The keeper, or the shard, then tries again.
- **Test.** `KeeperLogTest.notesThatCannotBeOpenedAreNotTakenForDamaged`
