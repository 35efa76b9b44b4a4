# The JSON-LD number 0.99999999999999999999 became 0

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** Also, 1e-400 became 0, -1e21 an integer, and doubles lost their 17th digit.
- **Cause.** Titanium asks the nearest double whether a number is whole, and then truncates the exact one.
- **Fix.** `JsonLdLiterals`.
- **Test.** `JsonLdValuesTest.aNumberKeepsItsValue`
- **Notes.** The specification's own form for doubles has 16 digits. Keeping the value counts for more.
