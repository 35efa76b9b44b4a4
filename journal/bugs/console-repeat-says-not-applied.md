# The console called an applied update not applied

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** An answer was lost, Chromium sent the POST again by itself, and the repeat met a paused ledger. The page said `WRITE_NOT_APPLIED` and dropped the key. Run again, the update applied twice.
- **Cause.** The outcome spoke of one request, and one `fetch` may be several.
- **Fix.** `UnseenRepeats`: a keyed write from a browser, or a keyed PUT or DELETE through a proxy, has the outcome `WRITE_OUTCOME_UNKNOWN` unless its refusal would have met every try. The console also keeps its key after a proxy's own 401, 408 or 429.
- **Test.** `WriteOutcomesTest.theRefusalOfWhatMayBeAnUnseenRepeatSaysNothingOfTheFirstTry`, `ConsoleUpdatesTest.aLostAnswerOrAProxysRefusalOfARepeatIsSettledAtOnce`
- **Cost.** Such a write that meets overload, an outage or an ended token is reported as unknown even on its first try.
- **Notes.** Looking the key up does not settle it: the ledger may be the cause, and the first try may still be on its way. A client that repeats a write itself knows of its tries, and is still told of each. A 403 counts as meeting every try, which is untrue if a group's rights are changed between the two.
