# One endpoint's malformed language tag dropped another's matches

Status: fixed

- **Found by** an independent test of memory and recent fixes.
- **How it showed.** A first `SERVICE` gave a literal tagged `en_US`. It went into the `VALUES` for a second, sound endpoint, which answered 400. Under `SILENT` the query got 200 with none of that endpoint's matches.
- **Cause.** The check of whether SPARQL can spell a key left out tags, and took `_:b` for an absolute IRI.
- **Fix.** A key must pass the rules for stored terms. Any other is not sent, and is joined at the gateway. Such a term still reaches the answer as the endpoint gave it. Cost: the second endpoint is then asked without that key.
- **Test.** `ServiceTest.oneEndpointsBadTagIsNotSentToAnother`
