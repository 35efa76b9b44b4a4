# A load that outgrows its gateway's disk can fail when its shard is drained

Status: open

- **Found by** reading, while a related bug was fixed.
- **Cause.** The gateway drops its oldest segments, and a drain does not move a running load's files. Relaying them through the gateway would race with the drain, and was not built.
- **Test.** `UploadsTest.aFileThatTheGatewayHadNoRoomToKeepStillReachesANewVoter`, expected to fail.
