# A load that outgrows its gateway's disk can fail when its shard is drained

Status: fixed

- **Found by** reading, while a related bug was fixed.
- **Cause.** The gateway drops its oldest segments, and a drain did not move a running load's files.
- **Fix.** A replica that began empty fetches its peers' files of running loads before it serves, and a drain waits for that. Before a gateway drops a file, it sends it to the nodes that have joined since.
- **Test.** `RunningLoadsTest.nodesThatTakeTheShardOverFetchThem`, and `UploadsTest` for the gateway's half. They replace a test that expected the gateway to send a file that it no longer had.
- **Notes.** Relaying through the gateway would race with the drain, and was not built. Cost: a drain or a repair during a load also copies that load's files.
