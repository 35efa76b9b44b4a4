# `SERVICE` repeated rows for 7 and 007

Status: fixed

- **Found by** an independent test of `SERVICE`.
- **How it showed.** An endpoint that reads both as 7 answered twice, and both answers joined 7.
- **Cause.** Nothing tied a solution to its key.
- **Fix.** Such keys are numbered, and a solution counts only if it has its own key's terms.
- **Test.** `ServiceAsOneCallTest.keysThatTheEndpointTakesForOneRepeatNoRow`
- **Notes.** An endpoint that matches by value and gives each key back as it was sent is believed.
- **Since then,** one rule has replaced this fix: [keys only narrow](../service.md#keys-only-narrow).
