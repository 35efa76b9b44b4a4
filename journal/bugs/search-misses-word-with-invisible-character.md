# A search missed a word with a soft hyphen

Status: fixed

- **Found by** tests of text search.
- **How it showed.** A label that looked exactly like the word was not found.
- **Cause.** The tokenizer keeps format characters inside words.
- **Fix.** Folding removes them, and the tatweel. The space of no width stays, since it ends a word.
- **Test.** `SearchTest.findsOneAndNotTheOther`. `DrugNamesTest` compares searches with a scan that shares no code with the product.
