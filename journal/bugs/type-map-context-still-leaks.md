# A type map's context still reached inner nodes in two forms

Status: fixed

- **Found by** an independent test of the fix for jsonld-type-map-context-leaks.
- **How it showed.** Inner nodes got other predicates, or none, if the map's key was also used as a property, or if its context held `null`.
- **What is right.** Step 13.8.3.2 of the JSON-LD 1.1 API's expansion passes no `propagate` flag, so read literally it lets the context through, as Titanium does. Step 11 stops the context of a `@type`, and jsonld.js stops that of a map's key too. We keep to the second reading, so that both ways to state a type give the same triples.
- **Cause.** A term that was also a property was left alone. A `null` makes Titanium drop the context to go back to.
- **Fix.** Only uses on nodes with inner nodes count, which settles most documents. If both uses have inner nodes and the two readings differ, or if the context holds `null`, the document is refused with the term's name: the library cannot be made to read it rightly through its contexts.
- **Test.** `JsonLdContextsTest.evenIfTheTermIsAlsoAProperty` and `aContextThatCannotBeKeptInItsNodeIsRefusedByName`
- **Cost.** Those refusals. If any remote context of a document holds `null`, every key with a remote context is taken to. A document with both uses is expanded three times.
