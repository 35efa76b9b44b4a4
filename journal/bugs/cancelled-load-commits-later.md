# A cancelled load commits when its store returns

Status: fixed

- **Found by** an independent test of storage faults.
- **How it showed.** A replacing load for a dead store was cancelled, or its client left. When the store returned 20 s later, the load replaced it.
- **Cause.** The gateway looked for a cancellation once, and `Committer` then began new rounds for a minute.
- **Fix.** A `Write` carries the question. `Committer` asks it before each round, after staging, and before it offers a commit again.
- **Test.** `CancelledWritesTest`
- **Notes.** A passed deadline is not a cancellation here, so that the error still names the store. A cancelled load still stays listed, and holds its lane, until its store returns or its minute ends.
