# A header with an alias broke an old gateway's listing

Status: fixed

- **Found by** a tester of upgrades, by reading, before the fix was released.
- **How it showed.** During an upgrade, a new gateway stored a header that 0.6.0 cannot read. `GET /api` then failed at old gateways, and so did their backups.
- **Cause.** The [new reader](named-query-header-is-misread.md) takes more than the old one, and needed no level.
- **Fix.** Below level 4, storing refuses aliases, later `#+` lines and bounds with a leading zero.
- **Test.** `EarlierHeadersTest.aHeaderThatTheLastReleaseMisreadsWaitsForLevelFour`.
