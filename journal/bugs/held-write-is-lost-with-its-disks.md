# A held write is torn if its shard's disks are replaced during the waiver

Status: open

- **Found by** the work on [the order of held writes](held-write-passes-a-later-one.md), in simulation.
- **How it shows.** A shard holds an unacknowledged write for a waived store that has applied it. Each replica that staged it is then started on an empty folder, one at a time. Once the store is back, the write is in it alone.
- **Cause.** A replica that fills itself copies its peers' data, and not what they have staged.
- **Fix.** None was built. The ledger would have to name the held writes to a replica, which would fetch them, files too, before it serves.
- **Test.** `LossScenesTest.aHeldWriteOutlivesTheReplacementOfItsDisksOneByOne`, expected to fail.
