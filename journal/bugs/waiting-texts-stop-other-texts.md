# Long texts that waited for a store stopped everyone's long texts

Status: fixed

- **Found by** an independent test of the fixes to admission. It came in with [the queue of texts](brisk-uploads-refuse-long-answers.md).
- **How it showed.** Two updates of 20 MB waited for a paused store, or 30 queries of 1 MB for a hung `SERVICE`. Another client's queries of 300 KB hung, or got 429.
- **Cause.** A text counted for sixteen times its length until its request ended, and the queue had no shares by client.
- **Fix.** A parsed text that has not grown for a second counts for what it holds. A client with under a sixteenth of the account at work passes those that wait.
- **Test.** `TextQueueTest`
