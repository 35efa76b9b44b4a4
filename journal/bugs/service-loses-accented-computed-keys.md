# A SERVICE join on a computed text lost names with accents at Virtuoso

Status: fixed

- **Found by** tests of plain use, with a real Virtuoso.
- **How it showed.** A join on `BIND(STR(?label) AS ?name)` lost Paracétamol, and a clean-up then deleted it. 5d7bee32 had that right. A decimal that Virtuoso prints rounded was lost too.
- **Cause.** Keys had moved from `VALUES` into a filter. At Virtuoso a result of `STR` equals no constant beyond ASCII.
- **Fix.** Such a key is not sent for a computed variable, which costs the whole answer of the body. The first fix compared `SUBSTR(..., 1)` of both sides, and the next outside test crashed Virtuoso with it. `CONCAT`, `MD5`, `ENCODE_FOR_URI` and casts do not match there. Decimals now count as rounded where doubles are, which costs a scan there.
- **Test.** `ServiceAsOneCallTest.aComputedTextWithAnAccentFindsItsRow` and `aNumberThatTheEndpointPrintsRoundedJoinsAsItIsPrinted`.
