# The context of a type leaked from a JSON-LD type map

Status: fixed

- **Found by** an independent test of loading, comparing with another parser.
- **How it showed.** Under `"@container": "@type"`, a key's own context also applied to the nodes nested in its value, which so got other predicates.
- **Cause.** Titanium stops the context of a type only where the type is the value of `@type`.
- **Fix.** `TypeMaps` finds the terms that a document uses as keys of such maps. It is then expanded again, with `"@propagate": false` in their contexts.
- **What remains.** Terms are told by name, not by scope. See [type-map-context-still-leaks](type-map-context-still-leaks.md) for two forms that this fix missed.
- **Test.** `JsonLdContextsTest`
- **Cost.** Such a document is expanded twice, and its remote contexts are fetched again.
