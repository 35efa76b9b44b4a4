# Escaped text still had `NOT` as an operator

Status: fixed

- **Found by** a tester of text search.
- **How it showed.** The gene alias NOT, or a blank name, failed a whole list with 400. A label with NOT in its middle missed itself.
- **Cause.** The guide's recipe escaped only signs, and the parser refused a search with no clause.
- **Fix.** The recipe escapes the three words too. An operator that stands alone is a word, and a blank search finds nothing. `a NOT b` must stay an exclusion, so the program cannot mend the old recipe there.
- **Test.** `SearchTest.aLoneOperatorIsAWordAndABlankSearchFindsNothing`. `TextQueryTest` runs the recipe that the guide prints.
