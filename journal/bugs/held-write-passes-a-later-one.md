# Two unacknowledged writes may change places in a waiver

Status: open

- **Found by** the seeded simulation of lost ledgers, on 1 of 700 seeds.
- **How it shows.** A shard has staged two writes to one subject, and heard of neither commit. The ledger is lost. Only a waived store proves the first, and another proves the second. The shard applies the second at once, and the first when the waiver ends.
- **Cause.** A hold keeps new writes off its subjects, but not one that had committed already.
- **Tried.** The first write used to be [dropped from that shard](rebuilds-in-a-row-misplace-writes.md); now it is whole, but last. Holding the second write too was not built: dropping the waived store drops what is held, which would tear it.
- **Test.** `RestorationTest.aWriteThatIsFoundLateKeepsItsPlaceBeforeALaterOne`, expected to fail.
