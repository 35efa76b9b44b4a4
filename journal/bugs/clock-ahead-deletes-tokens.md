# One gateway's wrong clock deleted tokens

Status: fixed

- **Found by** an independent test that checked records under faults.
- **How it showed.** With its clock 40 days ahead, making any token deleted five that had 30 days left.
- **Cause.** Each new token swept out those that had expired by that gateway's clock.
- **Fix.** An expired token stays in the ledger, unlisted and without holding its name, until room is short. Then the earliest go.
- **Test.** `CallersTest.aTokenEndsByItselfAndNoLaterThanItsMaker`, `TokenLimitTest`
- **Notes.** With all 16,000 places taken, a wrong clock can still cost the 64 tokens that end first.
