# The medication review found no interactions for `drugs=A,B`

Status: fixed

- **Found by** a tester who followed the guide.
- **How it showed.** A list with a comma, or an IRI with another beginning than the base, gave 200 and no rows.
- **Cause.** The base was put before any value, and the result is a valid IRI.
- **Fix.** Both get a 400 that names the parameter. Splitting at commas would guess, since ids may have them; such an id can be sent as its whole IRI.
- **Test.** `NamedQueryTest.aListThatIsSentAsOneValueIsRefused` and `aValueOfAnotherTypeIsRefusedByName`.
