# A standby stopped for good at a name that its primary had freed

Status: fixed

- **Found by** tests of backups.
- **How it showed.** A claim and its release fell in one step. Later another store used a name under that prefix, and the follower waited for ever.
- **Cause.** The follower had its own copy of the rules for homes, and cancelled the claim against the release. But a claim also takes names off the list.
- **Fix.** It now applies the catalog's `GraphHomes`, and gives the standby the homes from just before a release first. A standby whose homes are wrong already is [emptied and filled again](standby-stops-at-moved-prefix.md).
- **Test.** `StandbyTest.aClaimThatIsReleasedWithinOneStepStillFreesItsNames`, and `RandomBackupTest`.
- **Sibling.** Four classes read the stream's lines by their own prefixes. They share `ChangeLine`. No difference had shown, but none undid escapes in a graph's name.
