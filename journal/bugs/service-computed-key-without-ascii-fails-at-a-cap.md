# A join on computed text with no ASCII letter or digit fails at an endpoint's cap

Status: open

- **Found by** the developer who fixed [the join on text with an accent](service-accented-computed-key-fails-at-a-cap.md).
- **How it shows.** `VALUES ?n { '日本' } SERVICE <E> { ?s :label ?l BIND(STR(?l) AS ?n) }` gets 502 `SERVICE_FAILED` if more labels than the endpoint's cap have no ASCII letter or digit, though only one joins. No answer is wrong.
- **Cause.** Such a key goes as a regular expression that spells only ASCII letters and digits, so it matches all those labels.
- **Tried.** Earlier code sent the text itself. Virtuoso then [lost rows](service-loses-accented-computed-keys.md), and a function of such text can crash it.
- **Test.** `ServiceAsOneCallTest.soDoesATextWithNoAsciiAmongManySuch` is expected to fail.
