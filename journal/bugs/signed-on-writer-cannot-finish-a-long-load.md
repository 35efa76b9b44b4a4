# A signed-on writer cannot finish a long load

**Open.** A request stops when its token ends, and a provider's access token lasts minutes. A user who has `write` but not `admin` can get no longer one, so a longer load, export or change stream gets 401. Nothing is applied.

Two cures were weighed, and neither was built, since each widens what a stolen access token can do.

| Cure | Its cost |
|---|---|
| An upload outlasts its token's expiry | Whoever holds the token can keep an upload open for days, and commit it after the user has left. |
| A user makes a token with their own rights | The gateway cannot learn that the provider has disabled that user. Such a token would need a short limit, the user's groups, and names apart from other tokens'. |

A third has no such cost: the client sends its next access token while the request runs. That needs a new request, and a command that can renew its token.
