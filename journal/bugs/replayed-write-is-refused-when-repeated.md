# The repeat of a write that the undo runbook had replayed was refused

Status: fixed

- **Found by** a review of changed tests.
- **How it showed.** After `restore --store` and the replay of later writes, a keyed repeat of one got 400, although the write was in the data.
- **Cause.** A restore [ends the keys of the writes that it undoes](resent-write-ignored-after-store-is-recreated.md), and the replay brought back only their quads.
- **Fix.** The replay's patch begins with `H replays`, and its load gives the ledger the keys in its headers. That takes `admin` on `*`, as any giving of keys does.
- **Test.** `UndoRunbookTest.aLaterWriteIsStillAcknowledgedOnceWhenItIsRepeated`.
- **Not chosen.** The first answer for a write that is still undone, as in 0.4.0: its client could not tell that its data is gone. Nor applying it again: a late retry of the bad write would undo the restore.
