# Whether `SERVICE` got its keys depended on a hash

Status: fixed

- **Found by** testing another fix.
- **How it showed.** A test passed before the text of a body changed, and failed after: the endpoint was asked without keys, and cut its answer.
- **Cause.** A shape sorts a join's inputs by their hashes, and a `SERVICE` waited only for those before it.
- **Fix.** Inputs with a `SERVICE` come last, in the order in which they were written.
- **Test.** `ServiceAsOneCallTest.keysGoAlongWhateverTheBodyIsCalled`
