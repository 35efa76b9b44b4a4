# A join on computed text with an accent failed at an endpoint that caps its answers

Status: fixed

- **Found by** a review of changed tests, which gave a test its endpoint's cap of 10 rows back.
- **How it showed.** `VALUES ?n { 'Paracétamol' 'Aspirine' } SERVICE <E> { ?s :label ?l BIND(STR(?l) AS ?n) }` got 502 `SERVICE_FAILED` if the pattern has more rows than the cap, though only two join. No answer is wrong.
- **Cause.** Such a key was not sent, so the gateway fetched the whole pattern.
- **Tried.** Earlier code sent the key. Virtuoso then [lost rows](service-loses-accented-computed-keys.md), and a function of such text can crash it.
- **Fix.** If the whole answer is cut short, the keys go as regular expressions that spell only their ASCII letters and digits, such as `^Parac[^0-9A-Za-z]+tamol$`. Those match in any encoding, and the gateway makes the exact join. A query that worked before sends what it sent before.
- **A sibling.** The first fix passed its test and failed at a real Virtuoso 7.2.5, which announces its cap in a header. That ended the call at once, so no batch was ever split there either. Such an answer now counts as cut short, like a silent one.
- **Left.** A key with no ASCII letter or digit matches all such texts, so it still gets 502 if those alone pass the cap.
- **Tests.** `ServiceAsOneCallTest.aComputedTextWithAnAccentFindsItsRowAtAnEndpointWithACap`, `soDoesAnyTextAmongLookalikes` and `aCapThatAHeaderAnnouncesIsWorkedAroundLikeASilentOne`.
