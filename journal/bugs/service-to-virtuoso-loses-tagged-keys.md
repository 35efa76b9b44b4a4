# A join with Virtuoso lost the rows of tagged strings, booleans and unbound variables

Status: fixed

- **Found by** tests of queries, against Virtuoso 7.2.5.
- **How it showed.** A join on `"Aspirin"@en` gave no rows, and a `DELETE` under `NOT EXISTS` removed labels that were in use. `true` and an `xsd:long` found nothing, `9` matched a long, and a key on an optional variable lost the rows without it.
- **Cause.** The endpoint made the join, with `VALUES`. Each earlier fix guessed at one more way in which an endpoint's join differs from ours, and the column that numbered the keys provoked a fault of Virtuoso's.
- **Fix.** Keys only narrow the answer, and the gateway joins: see [SERVICE](../service.md). The numbering, the probes of spellings and the memory of repeats are gone.
- **Cost.** The endpoint scans for a floating-point key if it prints those rounded, a key on a variable that may be unbound, and a literal whose subject is `[]`. A request with literals is two to three times as long.
- **Test.** `ServiceAsOneCallTest.taggedKeysDoNotDependOnValuesOfSeveralColumns`, `keysOnlyNarrowTheAnswerOfOneCall` and `aNumberThatTheEndpointPrintsRoundedJoinsAsItIsPrinted`.
