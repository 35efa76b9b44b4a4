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
If that fails too, the update stays in the browser's storage, and its notice is drawn from that record: neither can outlive the other. The code is `tries.js` and `unsettled.js`, and the test `ConsoleUpdatesTest`.

## Tries from several pages

"Not applied" was true of one try, and the user took it for the update. Another gateway's page has its own storage, and could have tried again under a new key. Only the last option was built.

| Option | Verdict |
|---|---|
| Mark the record when its link is clicked | A link can be copied, or opened in the background. The first page would also never learn the outcome. |
| Send the text again under the same key, and make Find out only look | A stopped update could never be called not applied. |
| **Count the tries in the key's last digits** | A page ends each key in turn with the empty update. It goes on past one that somebody had ended already, which `Hindsight-Repeat` tells it. No key after an applied one is ever used, so at most one try applies, whoever sends it. |

A record that is not applied therefore stays too, unseen, so that the next Run goes on with its keys. The newest 200 settled records are kept.

## What it leaves

- The console learns that the update was applied, but not as which version.
- It tells the refusal by its words, since that has no code of its own.
- A gateway whose address is typed, and not followed from the link, knows of no earlier try.
- A user who may no longer write is only told whether a key was used. If another page has ended that try, the console calls it applied, and sends nothing.
- A key is one user's, and is [dated](dated-keys.md), so one that is asked about too late is refused, and the user must decide. The console asks before it uses another token.
