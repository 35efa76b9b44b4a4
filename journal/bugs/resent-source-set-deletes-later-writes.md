# A resent `source set` brought back a removed source

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** nginx sent a `PUT /sources/S` again with its key, after the source had been removed and the store written to. The refresh deleted that write. `PUT` and `DELETE /api/NAME` undid later changes in the same way.
- **Cause.** The handlers never read the key, as [the revocation](token-requests-ignore-idempotency-key.md) once had not.
- **Fix.** `SettingWriter` makes every such change. From level 4 the key is in the same ledger entry; below it, it is recorded afterwards. A keyed request that changes nothing records its key too. See [the table of endpoints](../table-of-endpoints.md).
- **Test.** `EndpointsTest.aRepeatOfASettingUndoesNoLaterChange`, `aRepeatThatOvertakesItsFirstTryAppliesOnce`
- **Notes.** The walk also found that the repeat of a claim lacked `Hindsight-Repeat`, and that a setting which lost a race got 400: the ledger refused it as invalid, so the retry on 409 had never run.
