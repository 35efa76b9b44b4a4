# A lapsed lease stops queries for as long as most stores are stopped

Status: open

- **Found by** a tester of the changes to the ledger.
- **How it showed.** With two stores of three stopped, two members paused for 11 s in turn. The third store's queries then got 503 until the others returned.
- **Cause.** A refused connection does not revive [a lease](../read-lease.md), since that keeper may have been sealed meanwhile.
- **What was tried.** Reviving it would let a replaced ledger answer (`norWhenItLaterFindsTheStoresStopped`). A peer whose own lease has held could vouch for the gap; that is not built.
- **Test.** `ReplacedMemberScenesTest.soDoTheyOnceSilentOnesTurnOutToBeStopped`, expected to fail.
