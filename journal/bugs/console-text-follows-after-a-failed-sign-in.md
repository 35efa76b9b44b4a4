# A user's text went to the next token, if the gateway had not answered at sign-in

Status: fixed

- **Found by** tests of the console.
- **How it showed.** The gateway was paused as Ann entered her token. Bob later signed in on that tab, and had her text.
- **Cause.** A token whose user was unknown was treated as a mistyped one, whose text goes along to the next.
- **Fix.** Text goes along only from no token, or from one that was refused as it was entered. After any other failure the console asks again.
- **Test.** `ConsoleUpdatesTest.aTextStaysWithItsUserWhoseSignInGotNoAnswer`.
