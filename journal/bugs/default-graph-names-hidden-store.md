# Errors about the default graph named a hidden store

Status: fixed

- **Found by** tests of access rights.
- **How it showed.** `GET /data?default` gave "there is no graph `<urn:store:takeover-target>`".
- **Cause.** Only the refusal of a write hid that name.
- **Fix.** `Rights` words all these errors, with the same words for every hidden or missing store, so no guess is confirmed. A sibling: the loser of a race for a new graph was told the winner's store, and now gets 403.
- **Test.** `HiddenStoresTest.noReplyNamesTheDefaultStore`, `losingARaceForANameTellsNothingOfTheWinner`
