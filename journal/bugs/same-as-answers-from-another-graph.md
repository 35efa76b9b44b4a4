# With `sameAs`, a query for one graph got another's triples

Status: fixed

- **Found by** a tester of reasoning and identity.
- **How it showed.** With two graphs' names linked, `VALUES ?g`, a filter or a parameter for the second gave the first's data, or its name. A filter on a linked datatype found nothing.
- **Cause.** Every IRI of a query was merged, except the one after `GRAPH`. The data's graph names and datatypes are not merged.
- **Fix.** `UnmergedNames` follows assignments and comparisons from each `GRAPH` and `DATATYPE`, and constants there stay as written. See [the design](../unmerged-names.md).
- **Test.** `ReasoningTest.aLinkedGraphIsTakenAsItIsNamed` and `aLinkHidesNoLiteralOfItsDatatype`.
