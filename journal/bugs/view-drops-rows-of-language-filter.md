# A view compared language tags with their case

Status: fixed

- **Found by** tests of views and parameters.
- **How it showed.** A count under `FILTER(LANG(?l) = "en-gb")` went from 20,003 to 0 once a view served it.
- **Cause.** A comparison ignores case only if its argument is written as a tag. `Residual` put a plain variable in its place.
- **Fix.** `LanguageTags.replaced` is the one way to swap an argument, and keeps the mark. The other rules that go by how an argument is written (`TagCondition`, `WordSearch`, hashed `IN` lists) only pick a faster way to the same value. `Definer.bound` moves whole expressions, and `Lifting` swaps only constants, so neither can lose a mark.
- **Test.** `ViewsTest.aFilterThatIsTestedOnReadIgnoresTheCaseOfTags`, all six cases of which failed before. `ServedAlikeTest` compares every way of serving.
