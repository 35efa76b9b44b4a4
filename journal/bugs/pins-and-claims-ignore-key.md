# A repeated pin or claim applied twice

Status: fixed

- **Found by** an independent test of the clients, as a sibling of [repeated revocations](token-requests-ignore-idempotency-key.md).
- **How it showed.** Sent again with its key, a pin undid a later unpin, and a claim brought back a released prefix.
- **Cause.** Neither route read the key.
- **Fix.** Both go through the step that revocations use.
- **Test.** `QueriesTest.aPinThatIsRepeatedUnderItsKeyDoesNotUndoALaterUnpin`, `GraphHomesTest.aClaimThatIsRepeatedUnderItsKeyDoesNotBringBackAReleasedPrefix`
- **Notes.** The key is recorded before the answer, but not in the same step as the change. At first a repeat described the shape, and so got 404 from a gateway that had not run it.
