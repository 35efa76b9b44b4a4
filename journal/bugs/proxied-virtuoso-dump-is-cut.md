# A dump from a Virtuoso behind nginx was cut

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** A refresh deleted 1,999 of 12,000 triples, with exit 0. `LOAD` of a capped graph succeeded even with no proxy.
- **Cause.** Virtuoso was known only by the header `Server`, which a proxy replaces.
- **Fix.** `CappedGraphs` takes any of four signs: the path, the name, its own headers, or the tabs of its writer in an answer with no date or tag. A refresh refuses such a graph. `LOAD` asks the endpoint for as many rows as it got, and refuses if that reaches the limit. Refusing all would have ended small, ordinary loads.
- **Test.** `RealSourcesTest.aVirtuosoWithAPasswordBehindNginx`
- **Left.** A proxy that changes the path and the name, drops the headers and forces RDF/XML shows no sign.
