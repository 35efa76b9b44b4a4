# A remote search was asked without its words, and its empty answer stood for all rows

Status: fixed

- **Found by** a tester of clients and connectors, against a stock Fuseki with a Lucene index.
- **How it showed.** `VALUES ?w { … } SERVICE <fuseki> { ?d text:query (:name ?w) }` gave no rows, with status 200, if there were over 2,000 names (200 under `SILENT`), if the answer had a blank node, or if one row had no name.
- **Cause.** In those three cases a call fetches its body's whole answer, and joins everything with that. A body whose extension reads a variable has no whole answer: Jena finds nothing for words that are unbound. A Hindsight endpoint refuses such a query, so the attempt failed harmlessly in every test.
- **Fix.** Rows that give such an argument get a call of their own, which never asks for the whole answer. Words that cannot be written in a query were left out too; they now get an error.
- **Cost.** A search for many names whose answers hold blank nodes needs them in one request, and else gets `LIMIT_EXCEEDED`, as any such call does.
- **Test.** `ServiceAsOneCallTest.aSearchIsNeverAskedWithoutItsWords`, and the two after it. All failed before.
