# A restore could not be run again once a source had been refreshed

Status: fixed

- **Found by** a tester of backups.
- **How it showed.** The second run said that the cluster was not empty, although no client had written.
- **Cause.** It compared all quads with the backup's, also those of stores that the first run had given their sources.
- **Fix.** It leaves out the stores that already follow the backup's source. No client can have written to those.
- **Test.** `TravellingSettingsTest.aRestoreCanBeRunAgainAfterARefreshButNotAfterAWrite`.
