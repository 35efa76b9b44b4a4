# `ledger-override` failed though the members had resumed

Status: fixed

- **Found by** a check of a record of requests, seed 7103 on five nodes.
- **How it showed.** Three of five nodes ran, so some shards had no majority. The command failed after a minute, and the run ended there. One such run also reported two answers that did not match the model.
- **Cause.** The command waited for the ledger to serve, which also needs the stores. The mismatches are put down to the aborted run: the checker replays only acknowledged writes, ten could no longer be settled, and a query may see a write before its writer is answered.
- **Fix.** The command succeeds once a majority waits for stores alone, and says for which.
- **Test.** `LedgerFaultsTest.anOverrideIsDoneOnceOnlyStoresAreWaitedFor`. It failed before the fix. Seed 7103 now passes.
- **Notes.** The record with the two answers was not kept, and a rerun on the old code aborted without them. Two records that pass were instead cut short at 26 moments when a query had just seen an unanswered write. Seven of the cuts gave such mismatches.
