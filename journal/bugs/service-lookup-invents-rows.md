# `SERVICE` gave rows that an endpoint which matches by value does not have

Status: fixed

- **Found by** an independent test of the fix of service-echoes-keys, which caused it. No release had it.
- **How it showed.** With numeric keys, and the prices `10` and `10.0` in another column, each price came with both keys, or twice.
- **Cause.** To spare the endpoint a scan, it was made to join the body to a look-up of all other variables. It made that join by value too.
- **Fix.** The look-up gives only the subjects of plain triples, which are never literals.
- **Test.** `ServiceAsOneCallTest.spellingsOfOneValueBesideTheKeysStayApart`
