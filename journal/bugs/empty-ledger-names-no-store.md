# A ledger that looked new gave `STORE_UNREACHABLE` and named no store

Status: fixed

- **Found by** the fault checker's first run of `moved-and-lost-ledger`, in 302 requests.
- **How it showed.** While an empty ledger waited for nodes outside its first layout, the error named only those nodes.
- **Cause.** The ledger cannot know which stores went there, and the message named none.
- **Fix.** It names every store that may have.
- **Test.** `RollCallTest.aLedgerThatLooksNewWaitsForTheNodesOutsideItsLayout`, and that run.
