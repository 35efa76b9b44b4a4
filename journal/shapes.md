# From text to a shape without the parser

## The problem

A query has about 800 µs of CPU in all. Jena parses one of the 30 drug-graph shapes in about 100 µs, and
translation adds 10 to 35, so parsing alone would take a sixth of the budget. Nearly every query is an
earlier one with other constants. But a fast path that misreads one token gives a silently wrong answer.

All times are means over the 5,797 queries that those shapes and their constants make, on one warm thread
of a busy 32-core machine.

## Options

| Option | Per query | Verdict |
|---|---|---|
| Jena and the translator every time | 108 to 140 µs | Kept for new and unusual text. |
| A cache of whole texts | Not built | It misses on each new constant. |
| A second, hand-written parser | Not built | Two grammars to keep equal. |
| Stencils learned from Jena | 2.3 µs | Chosen. All 5,797 queries took this path, and gave 30 shapes. |

A small lexer cuts the constants out of the text. It knows no grammar, so it cannot tell a predicate or a
`LIMIT` from a parameter. Jena tells it: the text is parsed once with a different marker in every hole, and
the holes whose markers come out as parameters are open. A second parse, with markers only in those, gives
the stencil. So a new query costs two parses.

This is right as long as the lexer cuts where the grammar does, and nothing looks inside a parameter. The
lexer gives up on anything unusual. The translator asks only which constants are equal and whether each has
other spellings, and both facts are in the stencil's key. Jena did look inside: it compiles a constant
regular expression while parsing, so a malformed one would have failed on one path and not on the other.
The parser now hides from Jena that a string is constant.

The same lexer reads plain `INSERT DATA`: 0.8 µs for two triples, against 56 to 67 µs with Jena.

## What fuzzing found

A million mutated queries and a million updates went through both paths. The guess was that the faults
would be in the lexer. None was.

- `DESCRIBE :a <x/../a>`: Jena drops a repeated target, and the stencil did not.
- `FILTER(?x<-1)` passed the fast path and failed in Jena, which has a token `<-` that SPARQL lacks. The fast path was right.
- `VALUES (?a ?a)` escaped from Jena as an internal error.

Random queries on four threads found two more. Jena refuses a repeated `FROM NAMED`. And two first parses at
once deadlocked in the class initialisation of `NodeValue`, which would have hung a gateway that started under
load; the parser now runs one query while its own class initialises.

It took a million random queries to show that Jena loses track of aggregates after a subquery inside an
expression, and refuses `MAX(EXISTS { SELECT ... })`. The parser now saves that state around each subquery.

Jena's strict grammar also recurses once for each triple, so `INSERT DATA` with 20,000 triples and one blank
node overflowed the stack. A long update is now parsed on a thread whose stack is sized from the text.

## Canonical order

Sorting patterns by their text with the names blanked leaves ties such as `?a :p ?b . ?b :p ?c`. So variables
and parameters get colours, refined from where they occur, and a tie that remains is broken by singling one
out. A miss costs only a second shape, so the work is capped.

## Long VALUES blocks

With a parameter for each cell, every length and every pattern of repeats would be a new shape, with no
history and a place in every cache. Blocks over 16 rows are padded to a power of two, and a filter on a hidden
row number drops the padding. Lengths from 17 to 2,100 make 8 shapes, and the engine needs no special case.

## Equality filters as look-ups

`FILTER(?d = <iri>)` scanned the predicate. Joining a `VALUES` beside the pattern lets the planner start there.
Medians of baseline plans through HTTP, on 14 stores and an overloaded machine:

| Query | Filter only | With `VALUES` |
|---|---|---|
| Labels with `FILTER(?d = <drug>)` | 13.5 ms | 1.9 ms |
| Two diseases' drugs, with `?severity IN ("Major", "Moderate")` | 5.0 and 5.9 ms | 7.6 and 12.4 ms |

The guess that one more choice cannot hurt was wrong. In the second query the plan keeps its start, gains a
useless join, and counts the filter's selectivity twice. So a list is now joined only where no pattern has a
constant to start from; a single constant always is.

## Functions without Jena

The first plan was to evaluate common functions on term bytes and leave the rest to Jena. The rest turned out
to be a few hundred lines. Writing them avoids two sets of semantics, keeps Jena's engine out of every replica,
and leaves no registry through which a query could reach Java or a script.

A date filter first took 800 ns a row, nearly all of it in one regular expression; reading the digits directly
takes 150 ns. Comparing IRIs takes about 20 ns, and a case-blind search for plain words about 60 ns.

## Judging answers

RDF4J alone cannot judge queries from the whole grammar: it differed from both Hindsight and Jena's reference
engine in 4,582 of 66,699 plain cases. Accepting whichever judge agrees would hide a fault shared with either.
So each answer must first equal a nested-loop evaluator of the algebra, and the two judges check that evaluator.

## Wide queries

The parser's stack was assumed to bound a query's size. With the deep stack that long updates need, it does not: 16,000
patterns froze an event loop, because outlining and planning are quadratic or worse and no deadline reaches them. A list of
600,000 `VALUES` did too, through a set that was copied for each constant. The set is now mutable, a block of hundreds of items costs
at most 50,000 moves, and `SizeLimit` refuses the rest. A star of 2,000 patterns went from over 10 s to 1.1 s, and one of 4,000 takes 3.5 s.

Planning that long runs off the event loops. We had put the remaining stalls down to it, but a profile of 250 `UNION` branches of 250 patterns each showed
the replica instead. All branches asked ahead at once, and each request cleared and scanned two counters for every item of the whole query. After 252 s the
query failed with `STORE_UNREACHABLE`, from a healthy store. Counters numbered within the fragment brought that to 40 s, and it still failed. With at most 1,024 calls asked ahead it is
answered in 47 s, nearly all of it planning, and a small query on the same loop waits 0.6 s at worst. These are single runs on a busy machine.
