# Two slowly sent updates got others' long answers refused

Status: fixed

- **Found by** an independent test of the fixes to overload. It came in with judging a text by its declared length.
- **How it showed.** Updates of 10 and 8 MB, sent at 500 KB a second, held 288 MB of a 600 MB gateway throughout. 14 of 14 answers of 2 MB got 429.
- **Cause.** The room that was set aside stayed for any text that would arrive within 30 s.
- **Fix.** It stays only for one that will arrive within 4 s. One of the 14, in the first second, is still refused.
- **Test.** `TextMemoryTest.oneThatComesSlowlyLosesItsRoom`
