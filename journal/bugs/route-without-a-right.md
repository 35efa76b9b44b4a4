# A route needed no right unless its handler asked for one

Status: fixed

- **Found by** a review of the code.
- **How it showed.** A reader's malformed update got 400 and not 403, and `GET /standby` answered a token without asking whether it still held.
- **Cause.** Each handler checked rights by itself, some after other work.
- **Fix.** `Route` declares a `Right` for each method, and `Router` refuses any other method. A call is held to that right at each snapshot. Requests that queue are first judged by the last known catalog, since a snapshot before admission would make refusals slow.
- **Test.** `AccessTest.everyRouteNeedsTheRightToken`
- **Notes.** `GET /keys` took a list of all live stores for "every store", while backups, `/changes` and `/metrics` wanted `*`. All now want `*`.
