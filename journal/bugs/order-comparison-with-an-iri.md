# `?s > <iri>` ended a paging loop after its first page

Status: fixed

Found by an independent test of queries.

**Cause.** `KnownCall` checked that a compared constant was well formed, and not that it had an order.

**Fix.** It asks the evaluator whether `<` takes the two operands. A computed operand stands in by an example of its function's results, so `STR(?s) > 5` and `xsd:date(?d) < NOW()` are refused too.

**Test.** `values.txt`.
