# A rebuild undid an acknowledged update

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** A repeated `DELETE WHERE` found nothing and got 200, on a commit that one replica had. After a rebuild the record was back.
- **Cause.** An update was acknowledged before what it read was safe.
- **Fix.** `LastingReads`, as for [rebuild-drops-seen-write](rebuild-drops-seen-write.md). An update's `WHERE` runs through it.
- **Test.** `LostHistoryTest.aQuerySeesNoWriteThatOnlyTheLedgerKnows`. It failed on the code before the fix.
