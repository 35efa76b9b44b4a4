# Bindings and earlier versions

Reads ignored `$drug=<iri>`, `version`, `store` and `reasoning`, so a count for one drug was the count for all. The options below were weighed on paper.

## Which parameters to refuse

Writes refuse all that they do not know. Reads cannot, since stock clients add `_`, `debug`, `queryLn` and more. So `ReadKind` lists the names that select data in this and other servers, in any spelling, and refuses those that a read would not heed.
A binding of a variable that the query lacks is refused too, where RDF4J ignores it: a misspelt name would bring the bug back.

## Bindings

| Option | Verdict |
|---|---|
| Write the term into the text | It cannot stand in `SELECT`, `GROUP BY` or `BOUND`, and a blank node becomes a variable. Only a `SERVICE` is done so. |
| Add a `VALUES` | Inner filters, aggregates and a subquery's `LIMIT` would not see it. |
| Make it a parameter during translation | Chosen. The shape is that of the query with the constant written in, so plans and caches need nothing new. |

Plain substitution breaks `MINUS`, whose sides then share no variable, so a hidden one stands in. A text that comes again is translated once with markers, and then skips Jena.

## Earlier versions

Replicas, copies and key filters already knew versions. What was missing was the catalog.

| Option | Verdict |
|---|---|
| Keep a minute of catalogs | 1.5 million of them at 25,000 writes a second, and a gateway that has just started has none. |
| Read with today's catalog | Chosen. Its summary only widens, and graphs keep their homes, so all that it proves held earlier too. Only the catalog from before a split, or the emptying of a store, is kept. |

Two wrong guesses: that the result cache would serve an old version unchanged, where any later write made it miss; and that a version which no replica had would show as `VERSION_GONE`, where it was `STORE_UNREACHABLE`.
