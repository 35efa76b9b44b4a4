# A stored query with `list: yes` stopped answering

Status: fixed

- **Found by** a tester of the fix, before it was released.
- **How it showed.** It got 400 after the upgrade, as did `maximum: 10_000`.
- **Cause.** The [new reader](named-query-header-is-misread.md) kept every value as text, of which Jackson converts only JSON's spellings.
- **Fix.** `Header` respells YAML's truth values and numbers for `list`, `minimum` and `maximum`.
- **Test.** `EarlierHeadersTest.yamlsOtherTruthValuesAndNumbersAreRead`.
