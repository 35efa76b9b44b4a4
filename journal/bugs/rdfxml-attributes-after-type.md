# RDF/XML lost the attributes after `rdf:type`

Status: fixed

- **Found by** an independent test of loading.
- **How it showed.** An element with a type and two property attributes gave one triple.
- **Cause.** Jena's parser returns after the type.
- **Fix.** `RdfXmlParser`; see [the other forms](rdfxml-misread-forms.md).
- **Test.** `RdfXmlTest.eachFormGivesItsTriples`
- **Siblings,** tried later on a real cluster. PUT, POST and `LOAD` store every triple.
