# A load gave its store ten seconds, not sixty

Status: fixed

- **Found by** an independent test of writes.
- **How it showed.** A load got 503 after 10 s while its store restarted.
- **Cause.** Sending segments had a patience of its own.
- **Fix.** One patience of 60 s serves both steps. Each load has its own share of unsent runs, so one that waits holds up no other's building.
- **Test.** `WritesThroughFaultsTest.aLoadWaitsForItsStoreForMoreThanTenSeconds`
- **Notes.** An upload that is small enough to be an ordinary write still has an ordinary write's patience.
