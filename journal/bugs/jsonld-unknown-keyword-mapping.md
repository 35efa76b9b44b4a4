# A JSON-LD term that is mapped to an unknown keyword gets another predicate

Status: open

- **Found by** a run of the public JSON-LD tests.
- **How it showed.** The standard ignores such a mapping, so the key falls to `@vocab`. Here the predicate is the vocabulary followed by the keyword. A vocabulary with two `#` also gives other triples.
- **Cause.** The JSON-LD library expands the keyword as if it were a name.
- **Fix.** None tried yet.
- **Test.** `RareFormsTest.aJsonLdTermThatIsMappedToNoRealKeywordFallsToTheVocabulary`, expected to fail
