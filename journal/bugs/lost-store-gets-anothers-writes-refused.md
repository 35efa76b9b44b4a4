# A lost store got another store's writes refused

Status: fixed

- **Found by** the fault checker's seed 5301.
- **How it showed.** With one store down, writes to a sound one got 429, or 503 saying that a store took no writes.
- **Cause.** `CommitLags` counted a stuck or failed write against every store that it wrote to.
- **Fix.** It keeps a lag for each set of stores, and judges a write only by sets within its own.
- **Cost.** Each set has its own four writes that are let in as probes.
- **Test.** `CommitLagsTest.writesThatALostStoreHoldsUpSayNothingOfTheirOtherStores`
