# Stores that follow a source

## The problem

Some stores are other teams' Fuseki or Virtuoso. In a trial on the drug data, queries through `SERVICE` took 25 to 470 times as long as local ones, no password could be given, and `LOAD` of a Virtuoso's `CONSTRUCT` reported success with 10,001 of 502,409 triples.

## Where the state lives

A refresh that finds no change must take no version, and every change of a setting takes one. So the ledger cannot hold a lease that is renewed, nor the time of the last refresh.

| Option | Why not |
|---|---|
| A lease and the status as settings | A version at each refresh, and waiting readers and backups see each. |
| No owner; each commit only checks that the store is unchanged since its fetch began | A fetches B's predecessor and stalls. The source goes back, and B finds no change, so it commits nothing. A then commits older data over an acknowledged refresh. |
| The gateway that is asked takes the source over | A version whenever a balancer picks another gateway. |

So the source's one setting names its gateway, and changes only at a takeover. A commit has that setting among its reads. Requests are passed to that gateway. The same read lets the ledger refuse every other write to the store, which a gateway's own check could miss for a second. Outcomes go from gateway to gateway as ages, stamped with the time of the question, so they can only seem older.

A gateway that stops waits for its refreshes to end. At first it only cancelled them, and a leak check found one that still held its memory after the ledger client had closed under it.

## Reading an endpoint

Tried on Fuseki 6.2.0 and Virtuoso 7.2.5, with its cap at 10,000 rows.

- Virtuoso marks a capped `SELECT` with a header, but not a `CONSTRUCT`, nor its graph store, which gave 10,001 triples with a correct length. So a dump from Virtuoso must be a static file. Counting works for any server, and is what decides.
- Its JSON writes `true` as `1`, and a double with six digits; its N-Triples cut doubles too. `STR` gives twelve digits, so the query asks for that as well.
- A page of 10,000 rows takes it 1.1 s as JSON and 0.27 s as XML. JSON is still preferred, since XML cannot carry every character. An offset of 400,000 cost nothing more.
- Pages have no order, since it refuses to sort that many rows. The distinct triples are therefore counted too, which the comparison does anyway.
- Fuseki asks for a digest by default. The JDK's client has only Basic, and Jena's helper is not public, so the answer is computed here from Jena's parsed challenge.

## Credentials

The first sketch let a store's administrator name any file. That would send another team's password to an address of the caller's choice, or copy that team's data. So naming a file takes `admin` on `*`. A test whose server quoted the request's header in a bad answer found the Base64 of the password in a parser's message; failures are now scrubbed.

## Real timeouts

A Fuseki with `--timeout` of 1.5 s answered the count with 503, and with 3 s it broke off in the middle of the rows. A Virtuoso with `MaxQueryExecutionTime=1` answered 500. Each refresh failed, and changed nothing. Virtuoso's partial answer after `timeout=` could not be provoked, and is tested only by a mock. An answer that breaks off is not asked for again in pages, so such a Fuseki must be followed by a dump.

## On the drug data

Three nodes with TLS on four busy cores followed 788,067 triples in a Fuseki and 502,409 in a Virtuoso, twice, the second time at 280fe0100. All 90 known answers held. A change of 100 triples gave one write of 200 rows, in about 15 s. When the refreshing gateway was killed, another had committed the same 200 rows 20 and 21 s later. A refresh also succeeded beside a paused node. [The fault runs](bugs/fault-seeds-not-yet-traced.md#seeds-6801-and-6802-with-sources-and-named-queries) missed their time limits.

## Only the whole source

A refresh deletes what it did not read, so every doubt about an answer must stop it. But a refusal of an ordinary source is a bug too. Each doubt therefore has a test that ordinary sources pass.

| Doubt | Refused | Still read |
|---|---|---|
| A redirect to another server | One that a stranger gets too | A link that the credential has earned |
| A file of a zip with no syntax | One that may hold statements | A licence, which the `note` names |
| A graph that Virtuoso has made | By a refresh always, since its doubles are cut too | By `LOAD`, below the limit |

The `note` travels in the status's field for a failure, which release 0.6.0 shows only while failures are counted. So no message or file changed its format.
