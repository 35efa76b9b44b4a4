# Archives, and ontologies that are no RDF, got a parser's error

Status: fixed

- **Cause.** Nothing knew those formats. With `skip-bad`, a tar loaded without the first triple of each file.
- **Fix.** `ForeignFormat` knows them by name and by their first bytes, and says what to do.
- **Test.** `ForeignFormatTest`
