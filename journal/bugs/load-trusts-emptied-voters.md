# A load fails if its shard's voters are emptied in turn

Status: fixed

- **Found by** an independent test of the fixes to loads.
- **How it showed.** 503, "a replica lacks a load's segment", with all three voters ready.
- **Cause.** The gateway remembers who took a file, and an emptied voter counted as ready without it.
- **Fix.** That of [a drain](unkept-load-files-lost-in-drains.md): an emptied voter fetches the files of running loads before it is ready.
- **Test.** `RunningLoadsTest.votersThatAreEmptiedInTurnFetchThem`. It replaces a test that expected the gateway to send every file again.
