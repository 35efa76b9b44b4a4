# `rdf:about` on a property became an empty string

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** A slip for `rdf:resource` got a 200, and the link was lost.
- **Cause.** Jena skips attributes of the grammar that have no meaning where they stand.
- **Fix.** An attribute that the grammar has not used is an error.
- **Test.** `RdfXmlTest.whatHasNoMeaningIsRefusedAndNotDropped`
- **Notes.** `xml:Lang` is still ignored, as the specification requires of names that begin with `xml`.
