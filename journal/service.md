# SERVICE

The body was sent as written, and its whole answer joined here. An endpoint that silently stops at 10,000 rows then loses most matches.

- **Keys go as `VALUES` beside the body, not inside it,** so the endpoint computes the very join that the gateway would, whatever the body holds. Rows that bind different variables go in different requests,
  which makes each returned row belong to exactly one key. A blank node goes as a random IRI: leaving it out would fetch everything.
- **Keys alone do not prove an answer whole.** 200 keys can pass the cap too. Caps are round numbers, so after an answer of a round size the endpoint is asked whether there is one more row. That costs one answer
  in a hundred a further request. A cap such as 9,999 is not seen. Paging by `OFFSET` was not used, since it needs an order that capped endpoints refuse to compute.
- **Many keys against a small answer** would be slower than before, so past 2,000 keys the whole is tried once, with a limit.
- The planner's "about so many rows" is no bound, as filters may follow. Only a `LIMIT` directly above is sent. Otherwise the stream is closed when enough has come.

A wrong guess: that setting the JDK's XML limits before the first answer would do. Jena keeps a parser factory from its start, so they are now set by a hook in that start.
