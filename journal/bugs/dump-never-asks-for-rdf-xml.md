# A refresh never asked for RDF/XML

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** An ontology that `LOAD` read gave a refresh a web page.
- **Cause.** The two had their own `Accept`.
- **Fix.** They share one, which names every syntax. `text/xml` is RDF/XML, and a web page is called one.
- **Test.** `WholeSourcesTest.everySyntaxIsAskedForAndNoCachedCopy`
