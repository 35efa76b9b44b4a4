# A keyed repeat of a PUT had another status than the first try

Status: fixed

- **Found by** an independent test that checked a record of requests.
- **How it showed.** A PUT made a graph, with 201. Its repeat got the same version, with 200. The data was right.
- **Cause.** The status came from the repeat's own snapshot. The ledger keeps only a key's version and fingerprint.
- **Fix.** The fingerprint says whether the write made its graph. A repeat that is refused asks for the other form.
- **Test.** `GraphStoreTest.aKeyedRepeatOfAPutHasTheFirstOnesStatus`, which was expected to fail.
- **Notes.** An earlier release did not record it, so the repeat of its first try gets 200. Cost: up to two more commands, for repeats and failed uploads only.
