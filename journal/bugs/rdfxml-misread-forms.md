# Valid RDF/XML gave other triples

Status: fixed

- **Found by** an independent test of loading.
- **How it showed.** `rdf:li` was misnumbered, a relative base applied three times, attributes without a prefix became properties, and XML literals changed.
- **Cause.** Faults of Jena's SAX parser.
- **Fix.** `RdfXmlParser` follows the grammar, on the JDK's XML parser.
- **Test.** `RdfXmlTest`, which compares 2,000 generated documents with RDF4J, and 1,000 XML literals with the JDK's canonicalizer
- **Notes.** Jena's older parser is marked for removal, and its StAX parsers were not tried. RDF4J could not take its place: it drops the reification of a `parseType="Resource"` that has content. At first a misspelt `parseType="resource"` became an XML literal, as the grammar says; an independent test found that, and it is refused again. The W3C RDF/XML suite gives 157 of 166, as before; the nine are repeated or odd `rdf:ID`s and `rdf:nodeID`s, which load on purpose.
