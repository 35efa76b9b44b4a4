# A retired primary acknowledged named queries

Status: fixed

- **Found by** a tester of standbys.
- **How it showed.** During a planned promotion, `PUT /api/NAME` got 200 from the old primary, and the promoted cluster kept the older text.
- **Cause.** Settings never passed the standby gate, and `promote` copied them before it retired the primary.
- **Fix.** `SettingWriter` passes the gate, and the ledger takes its change only while the standby's state is unchanged. `cluster set --schema` has the same guard. `promote` copies the settings after the retirement too.
- **Test.** `EndpointsTest.neitherAStandbyNorARetiredPrimaryTakesWhatTravels`, `aSettingOnItsWayToTheLedgerDoesNotOutrunARetirement`
- **Notes.** A standby below level 4 still takes settings from anyone with the right, since the follower of 0.6.0 does not mark its own.
