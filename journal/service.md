# SERVICE

The body was sent as written, and its whole answer joined here. An endpoint that silently stops at 10,000 rows then loses most matches.

- **Keys go as `VALUES` beside the body, not inside it,** so the endpoint computes the very join that the gateway would, whatever the body holds. Rows that bind different variables go in different requests,
  which makes each returned row belong to exactly one key. A blank node goes as a random IRI: leaving it out would fetch everything.
- **Keys alone do not prove an answer whole.** 200 keys can pass the cap too. Caps are round numbers, so after an answer of a round size the endpoint is asked whether there is one more row. That costs one answer
  in a hundred a further request. A cap such as 9,999 is not seen. Paging by `OFFSET` was not used, since it needs an order that capped endpoints refuse to compute.
- **Many keys against a small answer** would be slower than before, so past 2,000 keys the whole is tried once, with a limit.
- The planner's "about so many rows" is no bound, as filters may follow. Only a `LIMIT` directly above is sent. Otherwise the stream is closed when enough has come.

A wrong guess: that setting the JDK's XML limits before the first answer would do. Jena keeps a parser factory from its start, so they are now set by a hook in that start.

## Keys only narrow

Seven bugs came from letting the endpoint make the join. Endpoints differ on whether `007` is `7` and `"a"` is `"a"^^xsd:string`, on whose spelling comes back, and on unbound variables. Numbering the keys and probing the endpoint mended one case at a time.

Now a request asks for **some of the body's own solutions, with at least all that match**, and the gateway joins. Too many rows do no harm.

| Part | When | Why it is safe |
|---|---|---|
| `VALUES` beside the body | IRIs, for a variable that a triple always binds | An IRI equals only itself |
| A filter: unbound, or the same text, or an equal value, or a number within rounding | All other keys | A filter cannot repeat or respell a solution |
| `SELECT DISTINCT ?subject` of one triple, with the keys in every spelling | If every solution has such a triple | It spares the scan, and gives no literal |

Only IRIs, strings and ordinary values of common types are sent as terms. Other literals go as text in the filter, or not at all: see [the bug](bugs/service-odd-key-loses-other-rows.md).

The words of a search, such as `text:query`, are still bound by `VALUES`, since that body has no answer alone.

I tried the forms on Virtuoso 7.2.5 with 26 kinds of term, against its answer to one call:

| Form | Terms with wrong rows |
|---|---|
| `VALUES`, one key | 6: booleans, a long, dates, a double |
| `STR(?o) IN (...)` | 7: booleans, all text outside ASCII, the double |
| The same inside `COALESCE(..., true)`, on an optional variable | all |
| `!BOUND(?o)`, or `STR(?o) IN`, or `?o IN` | the double, which it prints with six digits |

A range for each of 190 doubles got status 500, until they formed a balanced tree. Scanning for 400 doubles among 200,000 timed out at a second Hindsight, so one probe remains: only an endpoint that prints a third rounded has to scan. A look-up of one tagged key beside a `UNION` found nothing, so a key that matches nothing is added.

With those, 610 joins (10 bodies, 61 sets of keys) each gave what one call gave.

Left to the endpoint: it must find a term other than a floating-point number in the spelling in which it prints it.
