# A lost write that was sent again got 200, and nothing was written

Status: fixed

- **Found by** tests of backups.
- **How it showed.** A store was dropped, added and restored. The repeat of a keyed write from after the backup was acknowledged with its old version.
- **Cause.** Only a salvage made keys follow their writes.
- **Fix.** From level 2, `StoreLosses` has the rule for every way in which writes go. A drop frees the store's keys. A standby that is given a whole version after a gap forgets all others. A restore says in its commit which version it brings back, and the repeat of a later write is refused until a restore brings that write back.
- **Test.** `RestoredKeysTest` and `RepeatScenesTest`. The simulation requires that a repeat which is sent after any of its stores was dropped does not get the old version. It lets a write apply again only if it has a key, its client has sent it again, and all its stores were dropped.
- **Not chosen.** Freeing the keys at a restore too. A client's retry would apply the bad load again, and a write that the runbook has replayed would apply twice. An earlier test wanted 200 for such a repeat, on the grounds that a restore is only a later write; but the client could not tell that its data was gone.
- **Undone.** A rollback at first had repeats refused too. A check of client histories then failed: a retry that meets a rollback is promised its first answer. A rollback is one more write of the same history, like a delete, so it leaves keys alone.
- **A hole in this fix.** [The keys came back through a backup](undone-key-vouches-again.md).
- **A lead.** A promoted standby's version once moved during the keyed repeat of a rollback. It was not shown again. A rollback [claimed its prefixes in commits of their own](unapplied-rollback-claims-prefixes.md) before its key was looked at, which would explain it; they are now part of its one commit.
