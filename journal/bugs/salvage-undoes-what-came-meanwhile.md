# A salvage undid claims and writes that were acknowledged beside it

Status: fixed

- **Found by** `hindsight faults --seed 44002 --nodes 0` with all kinds and clients. Reading its cause led to the other two cases, which tests then showed.
- **How it showed.**
  1. Two prefixes were claimed, with a 200, while their stores were being salvaged. Afterwards graphs under them went to another store.
  2. A prefix that was claimed after a forced start, and before the store was fenced, was lost likewise, and the command listed nothing.
  3. A client's replacement of the store during a salvage ended the fence. The salvage's load then wiped it, and every write after it.
- **Cause.** The salvage's load empties the store, which releases all prefixes but the export's. Until that load the ledger takes claims and a replacement for the store, and cannot tell a client's from the salvage's.
- **Fix.** A gateway refuses a claim for a store that is out of service. The export takes over the running history's prefixes, unless its own branch released them. The load commits only if nothing has emptied the store, so a replacement that overtakes it stands, and the command fails and says so.
- **Not built.** A mark on the salvage's commits would let the ledger refuse all others. That is a new rule of the ledger, and would also stop a restore from ending a salvage that died.
- **Tests.** `OutagesTest.onceItIsFencedOnlyTheLoadOfASalvageReplacesIt`, `SalvageTest.aPrefixThatOnlyThePresentHistoryClaimedIsKept` and `aClientsReplacementThatOvertakesTheLoadIsNotUndone`. Each failed before the fix.
