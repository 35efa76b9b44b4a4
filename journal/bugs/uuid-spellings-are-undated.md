# A UUID of version 7 was dated in only one spelling

Status: fixed

- **Found by** reading the manual.
- **How it showed.** A key in braces, as a URN or without hyphens counted as undated, so a very late repeat applied again. The guide's example was `order-1041`.
- **Cause.** One pattern, for the standard spelling.
- **Fix.** From level 4 all usual spellings are one dated key. The guide's example is dated.
- **Test.** `DatedKeysTest.everyUsualSpellingOfAUuidIsTheSameKeyButAHashIsNone`, `EndpointsTest.aUuidIsOneKeyHoweverItIsSpelt`
- **Notes.** One in 64 hashes of 32 digits has the bits of version 7, so those count only with a date from 2026 to a year ahead. By calculation that leaves about two in a million random keys for each year of that span, which may be refused as too old once the cluster has forgotten dated keys. The supplied nginx file puts a word before its keys for that reason.
