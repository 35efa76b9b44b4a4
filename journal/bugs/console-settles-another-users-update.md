# The console showed and misjudged another user's update

Status: fixed

- **Found by** tests of the console.
- **How it showed.** Under a token of another name, Find out called an applied update not applied, and Run applied it twice. Its text was shown to any token, and to a tab with none.
- **Cause.** The page knew tokens, but not whose they are, and kept all texts in one place.
- **Fix.** `/caller` says which user a token is. Updates, drafts, notices and the editor's text are kept for that user. Anyone else sees only that there is an update, and is asked before running the same text. A new token of the same name settles it with no question.
- **Test.** `ConsoleUpdatesTest.onlyItsUserSeesOrSettlesAnUpdate`.
