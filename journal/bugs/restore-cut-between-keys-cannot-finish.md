# A restore that was cut between its keys could not be finished

Status: fixed

- **Found by** tests of backups.
- **How it showed.** The second run was refused. The repeat of a write to two stores was told to send a part again, which would have applied it twice.
- **Cause.** Keys got their stores one store at a time, and a second run compared only their names.
- **Fix.** The key of a write to several stores first gets them all in one request, also on a standby, and [a second run posts them all](restore-run-again-says-not-empty.md).
- **Test.** `RestoredKeysTest.aRestoreThatIsCutOffAfterARequestIsFinishedByAnother`.
- **Cost.** A gateway of 0.4.0 refuses such a request, so a cluster is upgraded before the command that restores into it.
