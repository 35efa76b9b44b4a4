# Inside `EXISTS`, a search's limit meant one thing here and another in `SERVICE`

Status: fixed

- **Found by** tests of queries, as a lead.
- **How it showed.** `FILTER EXISTS { ?s text:query ("aspirin" 2) }` kept five rows, and two with the same search in a `SERVICE`.
- **Cause.** `EXISTS` substitutes the outer value, so the limit counts for each subject. Inside `SERVICE` the search looked like plain triples, for which a join is the same.
- **Fix.** It is refused with `UNSUPPORTED`, as any other limit in that place is: one call cannot give its answer. Outside `EXISTS`, keys go only into a filter, so that the endpoint cannot rank the keys alone.
- **Test.** `ServiceAsOneCallTest.aSearchsLimitIsTreatedAsAnyOtherLimitInsideExists`.
