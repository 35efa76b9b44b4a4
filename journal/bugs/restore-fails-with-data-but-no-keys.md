# A restore that was cut off after its data could not be finished

Status: fixed

- **Found by** an independent test that checked a record of requests.
- **How it showed.** The second run said that the cluster was not empty, and a repeated write applied twice.
- **Cause.** The keys follow the data in requests of their own.
- **Fix.** A restore that finds exactly the backup's quads, and not all of its keys, posts the keys.
- **Test.** `BackupKeysTest.aRestoreThatWasCutOffAfterItsDataIsFinishedByAnother`.
- **Notes.** A key for the load itself was rejected: it would have skipped a later restore of the same backup.
