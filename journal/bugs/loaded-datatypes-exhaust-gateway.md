# Loaded datatypes filled the heap of a gateway

Status: fixed

- **Found by** an independent test of memory.
- **How it showed.** The 24th PUT of 100,000 new datatypes killed it.
- **Cause.** Jena registers each datatype that a parser meets, for good.
- **Fix.** `ForgetfulTypes` takes the place of that registry.
- **Test.** `ExactTermsTest.aDatatypeIsNotKeptForTheLifeOfTheProcess`
