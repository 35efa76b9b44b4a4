# An endpoint that matched 007 to its 7, and gave back 007, was believed

Status: fixed

- **Found by** the work on service-equal-keys-repeat-rows, by reading.
- **How it showed.** With Jena's in-memory model as the endpoint, `VALUES ?o { 007 } SERVICE <e> { ?s :dose ?o }` gave a row for the stored `7`. The same query gave none if the endpoint was asked whole.
- **Cause.** The keys travel as `VALUES`, and the answer shows the key, not the stored term.
- **Fix.** Once a key with other spellings has matched, it is sent again in an odd one. If that matches too, the request is repeated with a filter on the text, so that the variable is bound from the data. A plain pattern first looks up its subjects by the keys, to spare a scan. The first version of that caused [service-lookup-invents-rows](service-lookup-invents-rows.md).
- **Test.** `ServiceAsOneCallTest.anEndpointThatMatchesByValueJoinsOnlyTheTermsThatItHolds`
- **Cost.** One more request for each datatype of such keys. An endpoint that matches by value scans a pattern with inner groups, or with no variable as a subject, once for each 200 keys. Not timed.
- **Since then,** one rule has replaced this fix: [keys only narrow](../service.md#keys-only-narrow).
