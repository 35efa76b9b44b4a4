# The console showed an old result under a new text

Status: fixed

- **Found by** an independent test of the console.
- **How it showed.** A link left the last result and its downloads in place, and replaced a draft. A cut link showed the previous text. A download that failed behind another result was never reported.
- **Cause.** A link only set the text.
- **Fix.** A link clears the result, and its notice brings the draft back. A damaged link and a hidden failure get notices. A result whose text has been edited says so.
- **Test.** `ConsoleTest.aLinkTakesTheOldResultAwayAndLeavesTheDraftAtHand` and `aDownloadThatFailsBehindAnotherResultIsReported`
- **Notes.** A link that is cut between two characters cannot be told from a whole one.
