# After a promotion, the old primary went on taking writes

Status: fixed for a primary that answers, and open for one that returns later (`PromotionTest.norDoesOneThatReturnsAfterThePromotion`)

- **Found by** a review of the manual.
- **How it showed.** Both clusters acknowledged writes, and the new one lacked those of the last seconds, even when the old one was in reach.
- **Cause.** `promote` did not know of the primary.
- **Fix.** See [retiring a primary](../retiring-a-primary.md).
- **Test.** `PromotionTest.aPrimaryThatAnswersIsRetiredAndHandsOverItsLastWrites`.
- **Cost.** A drill needs `--leave-primary`. A primary that answers and wants a token needs `--primary-token-file`. A silent one delays the promotion by up to 15 s.
- **Limit.** A primary that cannot be reached cannot be stopped. `promote` says so, and stops it when it is run again.
