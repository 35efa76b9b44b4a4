# A token could not be stopped while most stores were down

Status: fixed

- **Found by** the design's own review, which had listed it as a cost.
- **How it showed.** With over half of the stores down, `token revoke` was refused, and the token went on reading the other stores and the serving copies.
- **Cause.** A revocation takes effect only once half of the stores hold it.
- **Fix.** The gateway keeps such a revocation on its disk, and passes it to the others. They refuse the token, end its running requests, remind each other every 2 s, and offer it to the ledger until that has it.
- **What is left.** The answer is `WRITE_OUTCOME_UNKNOWN`, and the token gets 503, not 401. A gateway that is cut off from the others has not heard, and [a lost ledger could start without it](../restart-with-a-dead-keeper.md), so neither may be called final. `RestartScenesTest.aTokenCanBeRevokedWhileMostStoresAreDown` shows that, and is expected to fail.
- **Turned down.** Letting such an entry settle on fewer stores, which could fork the history.
- **Tests.** `PendingRevocationsTest`, and `RootTokenTest.aRevocationThatNoStoreCanKeepIsNotAcknowledgedAndItsRepeatEndsEveryRootToken`, which used to require that the token still worked.
