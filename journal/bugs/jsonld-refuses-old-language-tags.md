# JSON-LD refused language tags that its own export wrote

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** A literal tagged `en-GB-oed` or `i-klingon` loaded from Turtle, and was refused in JSON-LD.
- **Cause.** Titanium drops a string whose tag it thinks ill-formed, so the load refused each such tag. Its rule is narrower than BCP 47, and than the other syntaxes.
- **Fix.** A tag is checked by the rule of all syntaxes, and passes through the library as a datatype that no document can have.
- **Test.** `JsonLdValuesTest.anyTagThatAnExportMayHoldLoads`
