# A folder that a forced start had left behind held up the next restart

Status: fixed

- **Found by** the simulation, in storm 365, once the gateways' disks had changed its story.
- **How it showed.** The ledger waited for "a log with the commits that b hold", which no log of its history could have.
- **Cause.** A mirror had a commit of the branch that was left behind. That was recognised only if the forced start had skipped its version, but both branches had given that version out.
- **Fix.** A forced start accounts for every missing commit from before its own first version.
- **Test.** `ReplicaCommitsTest`
