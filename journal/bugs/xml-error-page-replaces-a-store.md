# A server's error message in XML replaced a store

Status: fixed

- **Found by** tests of clients and connectors.
- **How it showed.** A failed WebDAV download, saved as `main.rdf`, loaded as three triples.
- **Cause.** RDF/XML needs no `rdf:RDF`, so the message is legal.
- **Fix.** A root that is named as an error, an exception, a fault or an envelope, and has no `rdf:about`, is refused as web pages are. Refusing all XML without RDF's namespace was turned down, since the standard allows it. Cost: such a class needs `rdf:RDF` around it.
- **Test.** `ExactTermsTest.otherFormatsAreNotTakenForRdf`.
