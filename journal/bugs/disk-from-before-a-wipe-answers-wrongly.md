# A replica on a disk from before a wipe answered wrongly

Status: fixed

- **Found by** tests of recovery.
- **How it showed.** One replica of three was ready with the earlier cluster's rows. It gave 58 wrong answers of 60, and refilled its peers with them.
- **Cause.** A folder was refused only if its version was above the ledger's.
- **Fix.** Each shard's folder names its cluster: see [the identity of folders](../identity-of-folders.md). A foreign one is set aside before it is opened, and is neither lent, nor salvaged, nor deleted.
- **Cost.** It needs level 2.
- **Test.** `ForeignFoldersTest`. All five cases failed at level 1.
