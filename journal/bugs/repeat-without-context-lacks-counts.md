# A repeat of a JSON-LD load has no counts once its context has gone

Status: open

- **Found by** the work on [repeats of applied loads](repeat-of-applied-load-fails.md).
- **How it showed.** The repeat gets 200 and the first version, but no `triples`.
- **Cause.** Counts follow from parsing the file, which needs its remote context.
- **What was tried.** Nothing was built. The ledger would have to keep the first reply with each of its millions of keys.
- **Test.** `RemoteContextsTest.andTheFirstCounts`, expected to fail.
