# Relative IRIs under a `urn:` or `tag:` base differed by syntax

Status: fixed

- **Found by** the work on other fixes, from a lead that blamed JSON-LD for `..`. It compared 720 pairs of base and reference with the steps of RFC 3986.
- **How it showed.** Under `urn:a/b`, `../x` was `urn:/x` in JSON-LD, which is right, and `urn:x` in Turtle, RDF/XML and SPARQL. Under `urn:a/b?q/r`, JSON-LD gave `urn:a/b?q/x` for `x`, and `urn:a/b?q/r?y` for `?y`. It read `///x` as `/x` under any base.
- **Cause.** Jena drops the slash behind a first segment that `..` removes. Titanium takes the query of a base with no root for a part of its path, and an empty authority for none.
- **Fix.** `References` puts that slash back, and `IriMasks` marks such a query and authority. All 720 pairs now agree with the RFC in Turtle and JSON-LD. IRIs that are already stored stay as they are. Not handled: in JSON-LD, a relative `@base` with a query of its own, under a base with no root.
- **Test.** `ReferencesTest`
