# A retired primary stays ready, and answers from old data

Status: open

- **Found by** a tester of backups.
- **How it showed.** After a promotion, readers that still use the old cluster get 200 without the new primary's writes.
- **Cause.** A retired cluster is in a standby's state, and a standby serves queries.
- **What was tried.** Nothing yet. It should fail `/ready` and refuse queries, while the promotion can still read its last changes.
- **Test.** `PromotionTest.aRetiredPrimaryGivesNoOldAnswers`, expected to fail.
