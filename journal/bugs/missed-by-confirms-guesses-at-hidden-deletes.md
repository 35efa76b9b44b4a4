# `missed-by` confirmed guesses at hidden deletes

Status: fixed

- **Found by** a tester of access.
- **How it showed.** A token wrote 1,000 guesses to its own store, and `/changes?missed-by=` gave back the five that a curator had deleted from a hidden one.
- **Cause.** The digests stayed in the gateway, but the match is the test.
- **Fix.** A write that could reach a store which the reader may not read matches nothing, and the answer says `H unrecorded`.
- **Test.** `HiddenStoreWalkTest.missedByConfirmsNoGuessAtAHiddenDeleteAndSaysThatItDoesNotKnow`
- **Notes.** Leaving out only the triples that were found in a hidden store would show them by their absence. The cost is that an undo with a limited token more often ends by asking for deletes to be repeated. The header still tells that such a write was made.
