# A ledger lost just after an emptying could leave one graph name in two stores

Status: fixed

- **Found by** the journal, which stated it.
- **How it showed.** Only in the code: it was not shown on real processes.
- **Cause.** The rebuild could drop the emptying and keep a later write to the freed name in another store.
- **Fix.** Whoever notes the homes after an emptying also gets the proof of its commit, so the rebuild finishes it.
- **Test.** `LedgerStateTest.whoeverNotesTheHomesAfterAnEmptyingAlsoGetsItsProof`. It failed with the rule taken out.
