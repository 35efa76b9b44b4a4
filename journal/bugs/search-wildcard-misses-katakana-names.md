# A wildcard found nothing where katakana meets Latin letters

Status: fixed

- **Found by** tests of queries.
- **How it showed.** `ビタミン*B1` and `ビタミ?B1` did not find ビタミンB1.
- **Cause.** The name is two words with nothing between them, and a wildcard at that place hides the break.
- **Fix.** A pattern with such letters goes on from a word to one that touches it. The tokenizer is asked which letters those are, so Thai counts too. The index narrows by their runs, where it would otherwise have scanned.
- **Test.** `SearchTest.findsOneAndNotTheOther`.
