# Some relative ids of JSON-LD did not resolve as in Turtle

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** `"@id": ""` kept the `#` of its base, `a/../b` under a base with no path gave `//b`, and `#GO:0008150` was refused as having no base.
- **Cause.** Titanium returns the whole base for an empty reference, removes dot segments before it adds the first slash, and with validation off takes any text with a colon for absolute.
- **Fix.** `IriMasks` hides those three cases from it: a base's fragment is marked and later cut, its empty path gets a segment, and such a colon is masked. Literals keep their text.
- **Test.** `RdfReaderTest.aBaseMeansTheSameInEverySyntaxAndWhereverItIsGiven`
- **Failed attempt.** Marking every empty string and every IRI without a path [refused valid contexts](jsonld-masks-refuse-valid-contexts.md).
- **Notes.** A relative `@vocab` that gives the vocabulary a second `#` is refused, as no IRI.
