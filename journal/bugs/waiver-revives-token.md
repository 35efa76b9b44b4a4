# A token worked again if only a waived store had noted its revocation

Status: fixed

- **Found by** an independent test of the ledger's fixes, by reading.
- **How it showed.** With store a cut off, a token was revoked. The ledger was put back, and b was waived. The token got a 200.
- **Cause.** Any one store is enough to note a change, and a waiver goes on without asking that store.
- **Fix.** Each gateway notes on its disk when it last saw the settings change. Under a waiver it refuses tokens at a ledger that lacks that, and stops the ledger until it is rebuilt.
- **Test.** `LostHistoryTest.aRevocationThatOnlyAWaivedStoreNotedIsStillKnownToTheGateway`. It failed before the fix.
- **Notes.** If every gateway that saw the revocation is gone too, no running machine knows of it. Ending all tokens at every waiver was rejected, since most waivers are of a sound ledger. Cost: a small synced file on each gateway, at most once per change of a setting.
