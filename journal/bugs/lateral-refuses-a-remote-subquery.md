# A LATERAL refused a remote subquery

Status: fixed

- **Found by** a tester of answers, by reading the planner and then trying it on a cluster.
- **How it showed.** `LATERAL { SERVICE <other> { SELECT ... LIMIT 1 } }` got a 400 that spoke of `EXISTS`, as did 21 of 26 usual bodies.
- **Cause.** Outer values could only be joined to an endpoint's solutions. Where that differs from substituting them, the query was refused.
- **Fix.** `CorrelatedService` writes each row's values into the body, in plain SPARQL 1.1, and the endpoint is called once for each distinct set. `EXISTS` gains the same, so two tests of its refusal were replaced by tests of its answers. The names of the variables are found again from the text, so shapes keep their encoding. Bodies that were accepted before are still sent in batches.
- **Test.** `CorrelatedServiceTest` compares 17 bodies in four places with the same group on local data. 16 were refused before.
