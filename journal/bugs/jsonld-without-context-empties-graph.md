# JSON with a forgotten context emptied a graph

Status: fixed

- **Found by** an independent test of loading.
- **How it showed.** A PUT got a 200 with no triples.
- **Cause.** The guard asked whether expansion gave a node, and not whether any statement came.
- **Fix.** A document with undefined keys and no statement is refused. Otherwise the answer lists them in `ignoredKeys`. RDF/JSON and XHTML, which gave meaningless triples, are refused too.
- **Test.** `JsonLdValuesTest.aForgottenContextIsRefused`, `WholeFilesTest.theAnswerToAnUploadNamesUndefinedKeys`, `ExactTermsTest.otherFormatsAreNotTakenForRdf`
- **Notes.** Titanium names such keys only in its log, so `UndefinedKeys` listens there.
- **Siblings,** tried later on a real cluster. An undefined key beside defined ones is listed in `ignoredKeys`.
