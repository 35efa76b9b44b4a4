# A standby was emptied for good when a name left a `--no-copy` store

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** After `/claim?take=true`, the follower emptied the standby 150 times in 40 s, with no error. `promote` hung.
- **Cause.** A standby frees names by claiming and releasing a prefix, and a prefix takes in no digest. Each refill was refused, and the follower took its own emptying for progress.
- **Fix.** The emptying of a standby that awaits a refill drops the store's digests. A failure is no longer passed over for a mere further emptying.
- **Test.** `StandbyTest.aNameOfAStoreThatMayNotBeCopiedKeepsOneHome`, and `RandomBackupTest` with odd seeds.
