# A SERVICE in a LATERAL invented a term for a blank node

Status: fixed

- **Found by** a tester of the changes to `LATERAL`, on a cluster. It was never released.
- **How it showed.** With an outer blank node, `?c :sub* ?up` gave an IRI that is in no data, and `COALESCE(?n, ?c)` another blank node.
- **Cause.** No query can name a blank node, so a stand-in was sent, and nothing kept it from being read or sent back.
- **Fix.** The stand-in is only matched. Where an expression would read it, or a path of no steps could return it, the query fails and says why, as 0.6.0 refused it.
- **Test.** `CorrelatedServiceTest.aBlankNodeMatchesNothingThereAndIsRefusedWhereItWouldBeRead`.
