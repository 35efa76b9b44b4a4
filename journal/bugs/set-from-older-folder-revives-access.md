# `cluster set` from an older folder gave withdrawn rights back

Status: fixed

- **Found by** tests of access rights.
- **How it showed.** `--max-timeout 5m`, run from a copy of the folder, restored a sign-on group.
- **Cause.** The options were laid over the folder's policy, and all of that was published.
- **Fix.** `set` and `up` lay them over the ledger's, and save the result in the folder. At level 2 the change is refused if another came in between. The `--no-copy` list is in the ledger too.
- **Test.** `CommandLineTest.settingsFromAnOlderFolderChangeOnlyWhatTheyName`
- **Notes.** A forced start still takes the folder's policy, since the ledger's is then in doubt.
