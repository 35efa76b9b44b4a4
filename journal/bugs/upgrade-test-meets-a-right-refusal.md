# The upgrade test failed now and then on a refusal that was right

Status: fixed

- **Found by** CI on a busy machine: in `RollingUpgradeTest`, `ledger-rebuild --without node-1` waited "for a log with the commits that node-3 has seen".
- **Cause.** The test's, by reading. It copies node-2's folder and later node-3's, under load, and in the end starts from those two copies. A commit settles on any two keepers. So node-3's gateway can have seen one that neither copy's keeper has, and a forced start must not drop that unless the gateway is named too.
- **Fix.** On exactly that refusal, the test does what the message says. Any other failure fails it, and it checks the level as before.
- **Test.** `RollingUpgradeTest`. The race was seen only once.
