# The key of an undone write counted again after a promotion or a restore

Status: fixed

- **Found by** tests of [the fix for lost writes' keys](resent-write-ignored-after-store-is-recreated.md).
- **How it showed.** Its repeat got 200 and wrote nothing: on a promoted standby, in a restored cluster, and after the rollback of a restore that had brought the write back.
- **Cause.** The change stream had a rollback as an ordinary write, so a backup kept the key. And a key that was restored kept its first version, which a later rollback passed over.
- **Fix.** The stream says `H rewound`, and a backup's reader applies the ledger's rule to its keys. A standby is then given its keys anew. A key that comes back gets the restore's version.
- **Test.** `RestoredKeysTest.aWriteThatARestoreUndoesIsNotAcknowledgedUntilItIsBack`.
- **Not chosen.** Sending each changed key again: one version could then have a million headers.
- **Cost.** A follower reads its whole chain after such a restore. The command of 0.4.0 refuses a backup that has this header.
- **Scope.** It was shown with rollbacks, and the fix holds for what a restore undoes. After a rollback a repeat [gets its first answer](resent-write-ignored-after-store-is-recreated.md), on every cluster.
