# A budget for the work between parsing and running

**Problem.** Only the parser was metered, through a thread-local that does nothing by default. Rewriting, reading a schema and filling a named query ran outside it, and each could exhaust the heap.

| Option | Why not |
|---|---|
| Run them inside `ParseMeter` | The default is silent, and rewriting moves to another thread. Forwarded queries had already been missed. |
| Book a guess beforehand | One type pattern becomes 1 branch or 3,000, and only the walk tells. |

**Chosen.** `Budget` is a required argument of `Rewriting.of`, `Schema.of` and `ParameterizedQuery.fill`. `Rules` builds it from the request's `Reader`, so calls and forwarded queries share one place. `Identity.of` takes none, since its size follows from the triples that `TripleSink` has booked. The listing of named queries streams, so it needs no room for the whole.

`ParseMeter` remains for Jena's parser, whose token source and callbacks cannot easily be given an argument.

**Cost.** A look at the clock for each pattern that a rewriting makes, and one holding for each named call. Neither was measured.
