# Values beyond the specification

## The problem

SPARQL lets an engine call almost anything an error, and an error drops the row. So `FILTER(math:log10(?x) > 1)` gave a count of 0, and an update
that computed a new date deleted the old one and inserted nothing. The W3C suites and the differential test passed, since both ask only for what the specification fixes.

## How the cases were found

1,351 expressions went through Jena 6.2 and Oxigraph 0.5: every pair of the twelve date, time and duration types under five operators and each cast,
and 295 model-written ones on regular expressions, tags, casts, spelling and aggregates. Where both gave a useful answer, so do we. `ValuesTest` keeps 184 cases;
155 of them answer differently on 89dfa10, and the rest pin what must stay an error or stay as it was.

| Where the peers differ | Jena | Oxigraph | Chosen |
|---|---|---|---|
| `STR(ROUND(0.25e0 * 100))` | `25.0e0` | `25` | `25`, plain up to 10²¹. XPath's own cast turns to an exponent at 10⁶, which is still the size of a count. |
| `STR(4/2)` | `2.0` | `2` | Unchanged, `2.0`: nobody gains from a break. |
| `LANG("a"@en-gb)` | `en-GB` | `en-gb` | Unchanged, and comparisons with it ignore case. |
| dateTime − dateTime | `duration` | `dayTimeDuration` | XPath's `dayTimeDuration` |
| `P1M > P27D` | error | true | true; `P1M > P30D` is an error, as in both |
| `DAY` of a duration; duration × number | a value | error | a value, normalised as in XPath |
| `REPLACE("abc", "x*", "-")` | `-abc` | `-a-b-c-` | Oxigraph's, which is every other library's. Both skip an empty match that touches the match before. |
| `\w` on `é` | no | yes | yes |
| date `<` dateTime | error | error | error; but `ORDER BY` puts them on one line of time, where Jena's `MAX` of 2020 and 2010 is 2010 |

## Options

**Jena's function library, or our own.** Calling Jena would have been less code, but it answers `P14M + P1Y` with `P1Y14M`, adds an hour to a gYear and calls the result a
dateTime, and makes a `Node` for each row. Ours is about 1,000 lines. Years of any length come from one 400-year cycle of `java.time`.

**Language tags.** Storing tags as written would split terms that 89dfa10 has merged, and lower-casing what `LANG` gives would break `LANG(?o) = "en-GB"`.
Ignoring case in the comparison keeps both spellings working and the stored format as it is. It follows a tag through `BIND` and `GROUP BY`, but not through a join.

**Where to refuse.** Constants are parameters, and a recurring text skips the parser. So the translation lists the calls that need a check, and the check runs
on each query's own constants. A pattern of plain words is not compiled for it.

## Wrong guesses

- The first version also refused a constant that `<` or `+` can never take, such as `?x + "a"`. The differential test drew such queries in 27 of its worlds,
  and it is how people provoke an error on purpose. Only ill-formed dates, failed casts and non-strings in string functions are refused now.
- `MIN` and `SUM` over an unbound value looked like faults of this kind. Both peers give unbound too, so they stay.
- A few W3C syntax tests call made-up functions. They parse, but over HTTP they now get a 400 that names the function. The rule was judged worth that.

## The W3C syntax tests

Eight positive syntax tests call made-up functions. We looked for a behaviour that gives them a 200 and still never gives an empty answer for an unknown function. There is none, since four are `SELECT * { FILTER(q:name()) }`.

| Option | Why not |
|---|---|
| Refuse only when a row reaches the call | Those four have a row. And whether a typo is found would depend on the data. |
| Spare the `example.org` namespaces | It is the suite's answer written into the server. |
| Another status, such as 422 | It passes only a runner that takes anything but 400, and 400 is what our clients are told bad input gets. |
| **400 with `UNSUPPORTED`, never `QUERY_SYNTAX`** | Chosen. `W3cTest` lists the eight, and each must be refused by name and then run with a real function in that place. |

## A second search for siblings

About 280 further model-written expressions went through Jena 6.2, Oxigraph and a node, with 55 odd writes and 50 heavy requests beside four light clients. Only `ADJUST` had a useful answer in both peers and none here.
The rest of what was found was silent loss and stalls:

| Request | Did | Now |
|---|---|---|
| `DELETE /data` with a body, `default=false` or another store | Dropped the graph | Refused |
| `BIND(?o + " mg" AS ?new)` in a `DELETE ... INSERT` | Lost the old values | Refused there only, since queries provoke errors that way |
| `REGEX("a", "((((){1000}){1000}){1000}){1000}")` | Held its event loop until it was killed, 8 minutes later | Stops at its deadline |
| 1 MB of prefix, used 20,000 times | `OutOfMemoryError` | 413 |
| A date of 3 million digits; a list of 3 million members | Held a parser thread, so other long texts timed out | No value is worked out; refused |
| `IRI()` of a million `../` | Held its loop | Refused |
| A JSON-LD property with 60,000 values | Ran past its deadline, in the library's search for repeats | Read 128 values at a time |

Our wrong guess was that watching `charAt` bounds a regular expression. Java repeats an empty group without reading a character. With transparent bounds a look-ahead asks for the text's length,
so an empty one now stands before each `)` and `|` and after each large count. `indexOf`, `toUpperCase` and `Normalizer` are quadratic on some strings too, and got linear forms or a limit.

A variable that is misspelt in an `INSERT` template still loses the old value, as in both peers. Clients leave template variables unbound on purpose, so it is not refused.
