# A keyed repeat of a PUT may have another status than the first try

Status: open

- **Found by** a tester who checked a record of requests.
- **How it showed.** A PUT made a graph, with 201. Its repeat got the same version, with 200. The data is right.
- **Cause.** The status comes from the repeat's own snapshot. The ledger keeps only a key's version.
- **Considered, not built.** Recording the key in one of two forms, and asking the ledger afterwards which it has. That costs every keyed upload a second command.
- **Test.** `GraphStoreTest.aKeyedRepeatOfAPutHasTheFirstOnesStatus`, expected to fail.
