# A reader erased a gateway's audit log in 40 seconds

Status: fixed

- **Found by** tests of the audit log.
- **How it showed.** 90,000 malformed updates of 14 KB each turned over all 16 files.
- **Cause.** Only 401 and 403 had a quota, and files went by their number alone.
- **Fix.** Every failure that changed nothing has a quota, by bytes and for each caller. A writer could still push lines out with real writes, so a file now stays for seven days. Only a lack of room ends one sooner, and that counts as lost lines.
- **Test.** `AuditLogTest.oneCallersLongRefusalsTakeLittleRoomAndHideNobodyElses`, `laterLinesPushOutOnlyAFileThatIsOldEnough`, `AccessTest.everyRouteNeedsTheRightToken`
- **Notes.** Cost: on a busy gateway the files can take a quarter of the disk's room, where they took 1 GiB.
