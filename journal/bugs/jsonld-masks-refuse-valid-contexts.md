# Two rare, valid JSON-LD contexts were refused

Status: fixed

- **Found by** an independent test of [the fix](jsonld-ids-resolve-otherwise.md) that caused it.
- **How it showed.** An empty `@vocab` after one that ends in `#`, and a prefix with no path beside a term that uses it, got 400.
- **Cause.** Every empty string and every IRI without a path was marked, though only bases need it.
- **Fix.** Only bases are.
- **Test.** `JsonLdContextsTest.anEmptyPathOrReferenceInAContextIsNoError`
