# `split` reported success with every replica dead

Status: fixed

- **Found by** an independent test of the operator's tools, as a lead.
- **How it showed.** It printed "b has 3 shards" and exited with 0.
- **Cause.** The wait for a store left out nodes that were silent at its start, even all of them. `add-store` and `add-mirror` share it. A node that died later was waited for, for six hours.
- **Fix.** The wait needs most voters, and looks anew each time at who answers. `split` and `add-mirror` refuse a store that is down before they change anything.
- **Test.** `OperatorCommandsTest.aStoreThatIsDownIsNotReportedAsSplit`
