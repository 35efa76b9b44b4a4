# A split cuts a running answer a minute later

Status: fixed

- **Found by** an independent test of storage faults.
- **How it showed.** A slowly read join was reset 86 s after its store was split.
- **Cause.** A split shard was deleted a minute after its children served. The gateways' reminders kept versions, but not the shard.
- **Fix.** `SplitParents` starts that minute again at each reminder of a version from before the children served.
- **Test.** `SplitParentsTest`
- **Notes.** Cost: the parent's disk is held as long as such a request runs.
