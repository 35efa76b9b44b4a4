# Settling an update whose answer was lost

## The problem

The console gives each update an idempotency key. It used to keep the key of an unanswered update under the update's text, and to tell the user to run that text again.
So Run meant two things, and the user could not see which. Use of the console in a browser showed three faults:

- The notice outlived the key. Following it applied the update twice.
- The key outlived the notice. After `INSERT` X (lost) and `DELETE` X, a new `INSERT` X took the old key, said "Committed", and wrote nothing.
- Settling needed the exact text, of which 80 characters were kept.

A cancelled update was also called "may have been applied". The gateway must say so to a browser, which may have sent the request before without telling its page.

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Drop the key when another update is sent | Another client can delete X just as well. |
| A button that sends the kept text under its key | Finding out applies the update, perhaps long after the user has stopped it. It needs the whole text, which may not fit a browser's storage or a link. A link could plant a text behind that button. |
| The gateway looks the key up | "Not yet" is not "never": a try may still be on its way to the ledger. |
| **Send an empty update under the key** | The ledger refuses a key with other content, and decides in one order. So either the empty update is refused, and the real one was applied, or it takes the key, and the real one never will be. |

The last needs nothing new of the server, and no text. It writes no data, so the console does it unasked as soon as an answer is lost or an update is stopped.
If that fails too, the update stays in the browser's storage, and its notice is drawn from that record: neither can outlive the other. The code is `unsettled.js`, and the test `ConsoleUpdatesTest`.

## What it leaves

- The console learns that the update was applied, but not as which version.
- It tells the refusal by its words, since that has no code of its own.
- A key is one user's, and the last 250,000 are kept. Asked as someone else, or too late, the cluster says "not applied". The console asks before it uses another token.
