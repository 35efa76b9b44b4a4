# Numbers in JSON literals changed

Status: fixed

- **Found by** an independent test of loading.
- **How it showed.** -122.4194 was stored as `-1e02`.
- **Cause.** Titanium's canonicalizer rounds.
- **Fix.** `JsonLdLiterals` writes JSON literals and numbers as text before Titanium sees them.
- **Test.** `JsonLdValuesTest`
- **Notes.** The first fix rounded integers past 2^53, as RFC 8785 does; an independent test saw that the release had kept them, and they are kept again. The W3C toRdf tests that need no option gave 421 of 443 before. Four more pass since a remote context may name another by a relative address.
- **Siblings,** tried later on a real cluster. 0.30000000000000004, -1e21 and 1e-400 keep their values.
