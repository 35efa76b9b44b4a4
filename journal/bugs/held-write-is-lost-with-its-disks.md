# A held write is torn if its shard's disks are replaced during the waiver

Status: fixed

- **Found by** the work on [the order of held writes](held-write-passes-a-later-one.md), in simulation.
- **How it shows.** A shard holds an unacknowledged write for a waived store that has applied it. Each replica that staged it is then started on an empty folder, one at a time. Once the store is back, the write is in it alone.
- **Cause.** A replica that fills itself copies its peers' data, and not what they have staged.
- **Fix.** Stores keep the ledger's log, so no write is held.
- **Test.** `LossScenesTest.suchAWriteOutlivesTheReplacementOfTheOtherStoresDisksOneByOne`.
