# A lagging member made a restart wait for every gateway

Status: fixed

- **Found by** tests of the changes to the ledger.
- **How it showed.** After a power cut with one dead machine, `ledger-rebuild` waited for its gateway, although no disk was lost.
- **Cause.** The new [rule for gateways](../high-water-marks.md) counted an absent member, and one that was an entry behind, as having lost entries.
- **Fix.** An absent member may have the entry. A loss is assumed only if too many that answer lack it, none has it, or most members show no log.
- **Test.** `RestartScenesTest.aMemberThatLagsIsNoSignOfALoss`
