# A JSON-LD term that was mapped to an unknown keyword got another predicate

Status: fixed

- **Found by** a run of the public JSON-LD tests.
- **How it showed.** The standard ignores such a mapping, so the key falls to `@vocab`. Here the predicate was the vocabulary followed by the keyword.
- **Cause.** Ours, though the library was blamed at first. `IriMasks` hides the `@` of every value that looks like a keyword, so that an id such as `@alice` is not dropped, and did so in contexts too.
- **Fix.** The mappings of terms keep their `@`.
- **Not a bug.** With a vocabulary that ends in `#` and a key that begins with one, the public tests expect the statement to be dropped as malformed. It is stored, with the IRI that the standard's expansion gives, as the same IRI is from Turtle. The manual now says so.
- **Test.** `JsonLdContextsTest`
