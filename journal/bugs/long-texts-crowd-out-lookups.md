# A flood of long query texts gets some of others' look-ups refused

Status: fixed

- **Found by** the work on other fixes, from the lead that long texts queue for the parser without limit.
- **How it showed.** One client sent 60 to 80 queries of 350 KB a second, over twice what the gateway parsed. None timed out, but a fifth of another client's look-ups got 429, in both of two runs.
- **Cause.** From the code: a text keeps its place in the light lane while it waits for a parser, so those places turn over slowly.
- **Fix.** Long texts wait for a parser in a lane of their own, which refuses them alone, and stand aside in their first lane meanwhile.
- **Measured.** 120 texts of 300 KB a second on a gateway of 600 MB, one run each. No look-up was refused, before or after, so this run did not show the bug. The slowest text took 8 s, against 32 s.
- **Test.** `CallTest.aLongTextTakesNoLookUpsPlaceWhileItIsParsed`, `onlyLongTextsAreRefusedWhenTooManyWaitForAParser`
