# An answer in RDF/XML could be ill-formed

Status: fixed

- **Found by** an independent test of the clients, as a lead.
- **How it showed.** A predicate under `http://www.w3.org/2000/xmlns/` was written with a 200.
- **Cause.** XML allows no prefix for that namespace.
- **Fix.** It is a 406, like other predicates that RDF/XML cannot carry.
- **Test.** `AnswerTest.rdfXmlRefusesAPredicateThatWouldBeReadAsAnother`
