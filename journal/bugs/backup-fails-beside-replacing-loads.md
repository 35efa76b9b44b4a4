# No backup ended beside frequent replacing loads

Status: fixed

- **Found by** tests of backups.
- **How it showed.** `backup` exported everything five times and failed; `--follow` went on for ever.
- **Cause.** Homes were read after the export, and any emptying since its version threw the export away.
- **Fix.** Keys and homes are read as soon as the export has its version. If a store was emptied even by then, the homes come from a listing before the export and the writes since.
- **Test.** `GrowingBackupTest.aBaseHasTheHomesOfItsVersionThoughAStoreIsReplacedMeanwhile`.
- **A failed attempt.** They were first asked for before the export was read. A proxy that serves one request at a time then held both up for ever, which `BackupUnderFaultsTest` showed. They are now asked for beside it.
