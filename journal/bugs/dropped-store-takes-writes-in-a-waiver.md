# A store whose drop was lost with the ledger takes writes that a rebuild drops

Status: fixed

- **Found by** the work on [its sibling](dropped-and-readded-in-lost-history.md).
- **How it showed.** In a test: a dead store is dropped and added again while only one other store is up. The ledger is put back, that store is waived, and the dropped store's nodes return. They take writes, which are gone once the waived store is back.
- **Cause.** Each history has acknowledged writes to a store of that name, in different shards, and a rebuild keeps one layout.
- **Why no rebuild could be right.** Both histories were acknowledged, and no order of their requests gives both sets of answers.
- **Fix.** With [the kept log](../kept-log.md), histories are never merged. The store is fenced, both branches' files stay, and an operator chooses.
- **Test.** `LoneWitnessTest.aStoreThatWasDroppedAndAddedAgainKeepsTheWritesOfBoth`
