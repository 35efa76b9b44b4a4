# With the ledger dead, look-ups got 429

Status: fixed

- **Found by** the work on other fixes, from a lead.
- **How it showed.** With the only ledger member killed, 1,624 of 3,600 look-ups in 12 s got 429. The manual says 503.
- **Cause.** Each look-up waits some seconds for a snapshot, so they filled their lane, which refused the rest as overload.
- **Fix.** From when a snapshot has failed until one comes, a lane's refusal is a 503 `LEDGER_UNREACHABLE`. All 3,600 then got 503.
- **Test.** `CallTest.aFullLaneGivesA503WhileTheLedgerIsAway`
- **What remains.** Until the first snapshot fails, about 3 s, a gateway cannot tell a dead ledger from a slow one, and a full lane gives 429.
