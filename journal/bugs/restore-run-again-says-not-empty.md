# A restore that lost its answer could not be run again

Status: fixed

- **Found by** tests of backups.
- **How it showed.** Both runs failed, though the data was whole.
- **Cause.** A second run went on only if keys were missing.
- **Fix.** A cluster that has exactly the backup's quads is given the homes and keys again, which does no harm twice.
- **Test.** `RestoredKeysTest.aRestoreThatIsCutOffAfterARequestIsFinishedByAnother`.
