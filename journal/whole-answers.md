# Answers that prove their end, and writes that mean what they say

## HTTP/1.0

A long answer to an HTTP/1.0 peer used to end with the connection, and a failure reset it. We had tested that with a direct client, which sees the reset.
nginx speaks HTTP/1.0 by default, and over TLS it passes a reset on as a clean end. Behind nginx 1.22 with a bare `proxy_pass`, a query that ran into its deadline gave
status 200, 18 MB of rows, and exit code 0 from curl.

| Option | For | Against |
|---|---|---|
| Refuse every answer over 1 MiB | Simplest | Breaks each default nginx that works today |
| Spool to a file | No limit | Rows of any store on the gateway's disk, which a replica may share; an endless query fills it; file I/O on the loop |
| **Hold in memory, to 256 MiB or an eighth of the heap** | Nothing on disk; a failure becomes a plain error | Larger answers are refused, with the name of nginx's setting |

Only the last was built. The same query now gets a 504, and a whole answer of 47 MB passes unchanged.

That mends one kind of proxy. A backup must not depend on any, so an export can end with a comment that counts its quads, and the command
fails without it. HTTP trailers would be cleaner, but proxies drop them. The command takes the mark out again, so the backup's format did not change and old backups restore as they are.
The price is that an old backup that was cut at a line's end cannot be told from a whole one.

## One graph for a path

| Option | Why not |
|---|---|
| A fixed name, such as `urn:hindsight:/data/x` | `Location` and `?graph=URL` would no longer agree, as the protocol wants, and every stored graph would be lost to its path |
| Any stored graph whose name ends in the path | Would overwrite `http://example.org/data/x`, which is someone else's |
| The first writer's `Host`, kept in the ledger | Any writer would choose for all, and settings have no compare-and-set |

So the base is in the configuration. It defaults to the first gateway's address, which leaves most existing names as they are.

## JSON-LD ids

Titanium 1.7 resolves with `java.net.URI`. It gives the base for anything that class refuses, and decodes percent signs, in a static method that cannot be replaced.
Resolving afterwards ourselves would miss `@base` in scoped contexts. Checking beforehand needs to know which strings are ids, which only expansion does.
So every string is masked before expansion and unmasked after. Unmasking the quads would have been cheaper, but JSON literals are put in canonical order before that.
A test compares 17 references with Turtle's reading. Reading the resolver also showed that `@alice` was dropped as a future keyword.

## The same steps on both releases

Single runs on three cores of a shared machine, with three nodes and 3 GB for the gateway; the backup used one TLS node.

| Steps | 89dfa10 | Now |
|---|---|---|
| Cancel a backup's export behind a bare `proxy_pass` | "Saved", with 82,531 of 400,000 quads | Fails, and leaves no data |
| Restore 14,000 predicates | "Given up" after 67 s | 11 s |
| Count 20 million triples just after their load, beside a writer | 503 for the count and for every write | Right in 16 s; no write over 0.2 s |
| `DROP ALL` of 249,000 graphs, twice | Writes waited 2.1 and 3.9 s | 0.15 and 0.09 s |
| A flat JSON-LD file of 59 MB, then four at once | `OutOfMemoryError` at the first | All load, in 36 and 50 s |
| Double-click Run on an update | Two commits | One |
| The ledger's syncs fail for 8 s | No write succeeded in the next minute | The waiting write commits |
