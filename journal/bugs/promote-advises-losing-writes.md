# `promote` advised doing without writes when the standby only lacked a store

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** The error offered a token or `--leave-primary`.
- **Cause.** Every failure of the takeover got the same advice.
- **Fix.** It names the missing stores and `cluster add-store`.
- **Test.** `PromotionTest.aPrimaryIsNotRetiredForAStandbyThatLacksOneOfItsStores`.
