# A flood of long query texts gets some of others' look-ups refused

Status: open

- **Found by** a fixer, from the lead that long texts queue for the parser without limit.
- **How it showed.** One client sent 60 to 80 queries of 350 KB a second, over twice what the gateway parsed. None timed out, but a fifth of another client's look-ups got 429, in both of two runs.
- **Cause.** From the code: a text keeps its place in the light lane while it waits for a parser, so those places turn over slowly.
- **Not tried.** A lane of their own. Only giving up the place would leave the parsers' queue without a bound.
- **Test.** `CallTest.aLongTextTakesNoLookUpsPlaceWhileItIsParsed`, expected to fail
