# Values that were sent along changed what a remote search found

Status: fixed

- **Found by** a tester of clients and connectors, against Fuseki and a second Hindsight.
- **How it showed.** A remote text search for the best two gave three rows after a local pattern, if it stood in a subquery or its limit was an `xsd:int`. A remote path search gave all its paths the number 0 if up to 2,000 ends were bound locally, and 0, 1 and 2 with more.
- **Cause.** Keys are written as `VALUES` before the body, unless that could change its solutions. The walk that looked for a limited search did not enter subqueries, and knew one type of number. A path search counted as an ordinary nested `SERVICE`, so its open end became a given one.
- **Fix.** The walk enters subqueries, takes any number for a limit, and knows path searches. Keys for such a body only filter its answer. A path search also counts as a choice of the endpoint's, so two answers are never put together.
- **Cost.** A remote path search is made with the ends that its body gives, however few the query then wants.
- **Test.** `ServiceAsOneCallTest.noValueIsBoundBeforeASearchThatItWouldSteer`.
