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
