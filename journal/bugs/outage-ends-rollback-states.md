# Small clears during an outage ended a store's states for a rollback

Status: fixed

- **Found by** an independent test of the fixes to kept states.
- **How it showed.** Updates of one triple with a `DROP SILENT GRAPH` waited out a pause of 6 s, and each took one of the store's five places.
- **Cause.** A count of the cleared quads that could not reach the store was taken for 2,000, since the commit waits longer than a query.
- **Fix.** The count is repeated for as long as the commit would wait. If the store stays away the write fails, unapplied.
- **Test.** `BulkWritesTest.aSmallClearThatWaitsOutAnOutageIsNone`
- **Cost.** A small clear waits for a paused store as long as a query or two do, and not the ten seconds of a commit. With a pause of 6 s, 43 of 48 updates passed, as on 5093ba66.
