# A search for "Potassium chloride" gave Potassium

Status: fixed

- **Found by** a tester of text search, with the real drug names.
- **How it showed.** With a limit of 1, 87 of 240 drug names of several words found another resource.
- **Cause.** A score was the matched characters over the literal's length, which counts spaces and signs. Typed words that a literal lacked cost it nothing.
- **Fix.** Lacking words are added to the divisor, unless `OR` joins them. The whole name scores 1, and the very text that was typed leads among equal scores. See [the design](../exact-names-in-search.md).
- **Test.** `SearchTest.theWholeNameScoresAboveAPartOfIt`, `TextQueryTest.eachNameThatIsEscapedAsTheGuideSaysFindsItselfFirst`. `TextIndexesTest` compares index and scan on names too.
