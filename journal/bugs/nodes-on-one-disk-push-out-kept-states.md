# Nodes that share a disk each take a quarter of it for old versions

Status: open

- **Found by** a tester of storage faults, as a sibling of `old-versions-push-out-kept-states`.
- **How it shows.** Several replica processes on a nearly full disk may together take so much that kept states are deleted. The files of finished loads, which stay for two minutes, did the same in one run.
- **Cause.** A process knows only its own old versions, and does not count the files of loads as room that will come back.
- **Tried.** Nothing beyond sharing the room within a process.
- **Test.** `GracePeriodTest.soDoNodesOnOneDisk`, expected to fail. It does not cover the files of loads.
