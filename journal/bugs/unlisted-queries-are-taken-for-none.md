# A planned move removed all named queries if the primary could not list them

Status: fixed

- **Found by** a tester of [the fix that caused it](named-query-stops-backups.md).
- **How it showed.** A gateway of 0.6.0 failed at `GET /api`. `promote` exited 0, and the promoted cluster had no named query.
- **Cause.** The last known queries stood in for a failed listing, and a new reader knew none.
- **Fix.** Queries that are not known differ from none, also in the origin. A standby then keeps those that it has, and a restore says that there are none to give.
- **Test.** `TravellingSettingsTest.aPrimaryThatCannotListItsQueriesRemovesNoneOfItsStandbys`.
