# A signed-on writer could not finish a long load

Status: fixed

- **How it showed.** A request stops when its token ends, and a provider's access token lasts minutes. A user who has `write` but not `admin` could get no longer one, so a longer load, export or change stream got 401.
- **Fix.** The client shows its next access token while the request runs, with `POST /queries/renew`. Commands do so when their `--token-file` changes. No request ever runs without an unexpired token of its user.
- **Test.** `RenewalTest`

| Cure that was turned down | What a thief would gain |
|---|---|
| An upload outlasts its token's expiry | Could keep an upload open for days, and commit it after the user has left. |
| A user makes a token with their own rights | The gateway cannot learn that the provider has disabled that user. |
| Any request with a newer token renews all of that user's | The user's own work would keep the thief's request alive. So a renewal names a key that the client made up. |
