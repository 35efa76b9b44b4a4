# Reasoning and identity

A trial of 0.5.0 found that an ontology's properties had no good wording: the general form took 89 ms against 2.4, a plain union counted 24,892 pairs where 24,687 is right, and `a/rdfs:subClassOf*` found 50,458 of 210,693 members. With one store on ids of its own, 32 of 90 known answers changed with no sign.

## Where it happens

| Option | Why or why not |
|---|---|
| Store the entailed triples | What follows depends on which stores a token reads, and a schema change would be a large write. Not built. |
| Rewrite the text | Constants would pass through an escaper and the parser again. Not built. |
| Join the schema in each query | That is the general form above. |
| **Rewrite the shape, from a schema that the gateway keeps** | Chosen. The result is an ordinary shape, so the result cache, views, learning and admission need no new key: another schema gives another shape. |

A kept schema is tested by the result cache's `Watch`, so hidden writes never end it. It is kept for each mask of readable stores. A rewriting is kept by shape and by those constants that the schema or the links know. A holder rewrites a forwarded query anew, at its own snapshot; the sender needs a snapshot too, only to know which predicates to look for.

## Identity

| Option | Why or why not |
|---|---|
| A path over `owl:sameAs` at each join | It mends joins and not counts, and `FROM` would hide the links. |
| A function that gives the least id | It cannot be run backwards, so no known value could start a lookup. |
| **A union for each place: no alias, or an alias joined to a table** | Chosen. The catalog's namespaces show that most places hold no alias, and those stay as they are. |

A table is read whole in each run, so a shared one got a hash index, which a run uses until it has asked twice as often as there are rows. Learning kept no query with a long parameter, and so none with links. It now keeps those whose table is under a 512th of the heap. The bound is there because a sample can outlast its links.

The parser turns `FILTER(?x IN (a, b))` into rows to look up. If `a` and `b` prove to be one thing, those rows would count twice, while `VALUES` rightly does. So such a query is parsed again, with `DISTINCT` on the rows.

## What each change gained

Times are medians from one client that asked the query and its hand-written form in turn, on two cores of a busy machine.

| Case | First version | Change | After |
|---|---|---|---|
| Members of a class with 35,000 subclasses | 138 ms against 17 on a copy, 1,512 against 61 from the stores | Walk the stored hierarchy, where the query can reach it, and not a table of classes | 1.5 and 1.1 times |
| The same at the root of 200,000 classes | 9.4 times | The same | 3.0 times |
| | | `COUNT(*)` over one variable becomes `COUNT(DISTINCT)` | 1.2 times |
| Two hops under `COUNT(DISTINCT)` | 2.5 times | No `DISTINCT` on a pattern whose repeats cannot matter | 1.1 times |
| A variable predicate, with 300 subproperties | 8.2 times from the stores | One pattern and a table, from 9 roles on | 1.2 times |
| Testing 50,000 members for one of three classes, among 10 million typed | 3,872 ms against 47 from the stores, which sent every type triple | A pattern for each class, up to 8 | 1.0 times among 2 million; not measured again at that size |
| A text filter on a predicate with aliases | 40 ms against 7 without `sameAs` | Filters move into the branches, where an index may serve them | No gain on that query |

A pattern for each class has a cost: counting all members of five classes from the stores went from 1.0 to 1.9 times the wording with `VALUES`.

The walk has a cost. Testing 50 members against the root took 1.1 ms with the table and takes 11 to 16 ms with the walk, as the hand-written path does, since the plan starts from the class. Choosing between the two by what is bound is left open.

## Checks

`ReasoningDifferentialTest` derives the triples by the rules, loads them into a second cluster, and compares random queries. It fails if a kept schema is not tested against writes, or if a path of no steps takes only the stored nodes. A kept schema that was too new for a past version passed it, so `ReasoningTest` has a case for that. The first seeds also drew a `LATERAL` that is no valid query.

One run of `hindsight faults --seed 11 --features reasoning,versions --clients rights` on two shared cores had no wrong answer among 9,486. It failed all the same, since 5 of 1,402 refusals for overload took up to 2.4 s, in the first seconds of its load. None was of a query with reasoning.
