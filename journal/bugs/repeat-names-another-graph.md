# A repeated POST named a graph that it had not made

Status: fixed

- **Found by** an independent test of the fix that gave keys to a token's name.
- **How it showed.** After a new token or an upgrade, the repeat's `Location` gave 404.
- **Cause.** The name was made from both forms of the key.
- **Fix.** It is made from the new form, unless a graph named after the old one is listed.
- **Test.** `LostHistoryTest.aRepeatWithANewTokenNamesTheGraphThatTheFirstTryMade`. It was run without the fix only later, and failed.
