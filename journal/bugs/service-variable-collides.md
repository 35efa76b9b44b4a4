# A `SERVICE` body with `?hindsight_key` lost rows

Status: fixed

- **Found by** an independent test of the fixes to `SERVICE`.
- **How it showed.** One row of 60 came back, with no error.
- **Cause.** The fix for service-equal-keys-repeat-rows numbers its keys in a variable of that name.
- **Fix.** The name has a random ending.
- **Test.** `ServiceAsOneCallTest.aBodyMayUseAnyNameForItsVariables`
- **Since then,** one rule has replaced this fix: [keys only narrow](../service.md#keys-only-narrow).
