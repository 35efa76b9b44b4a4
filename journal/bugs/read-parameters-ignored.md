# Reads ignored parameters that asked for another answer

Status: fixed

- **Cause.** Only writes checked their parameters.
- **Fix.** Bindings, `version`, `store` and `base` work, and others are refused: [the design](../read-parameters.md).
- **Test.** `ReadParametersTest`, `EarlierVersionsTest`, `ForwardingTest`
