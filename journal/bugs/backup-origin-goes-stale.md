# A running backup kept its primary's first graph bases

Status: fixed

- **Found by** tests of the fixes to backups.
- **How it showed.** The primary was upgraded under a running `backup --follow`. After a promotion, no path reached its graph.
- **Cause.** The `origin` file was written only at the start, and 0.4.0 lists no bases.
- **Fix.** It is written again after any failed round, and every 30 s. A promotion also takes the bases from a primary that answers.
- **Test.** `PromotionTest.aGraphBaseThatTheBackupHasNotHeardOfIsHandedOver` has the promotion.
