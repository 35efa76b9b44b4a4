# An upgraded gateway sent a flag that replicas of 0.6.0 cannot read

Status: fixed. It was in no release.

- **Found by** a tester of upgrades.
- **How it showed.** With only the gateway upgraded, a join across two stores got 503, "malformed data: 2 is not below 2".
- **Cause.** A query that has computed for 2 ms says so in its requests. That flag was added at level 3 while 0.6.0 was thought to be unreleased.
- **Fix.** It waits for level 4. The other changes of that time to encoders only moved code.
- **Test.** `RequestLevelsTest`. `RollingUpgradeTest` could not see it, since it mixes the code only with a patched copy of itself.
