# Searching and browsing in the console

## The problem

A scientist without an IRI had no way into the data, and an IRI in an answer led to an outside site. A page for any resource must count its facts, and yet open as fast for a million links as for two.

## What a hub costs

The page is made of plain queries with `$NAME` bindings and one `version`, so rights, limits and caches need nothing new. A route of its own was weighed only on paper, and would have had to repeat those.

Candidate queries on a hub of a million links, with `cache=off&copies=off`, the last of three runs:

| Query | ms | Verdict |
|---|---:|---|
| `DISTINCT ?p` | 35 | It reads every link. |
| Skip known predicates with `NOT IN` | 65 | So does this. |
| Count triples by predicate | 6 | Built first (e14c1b79), and replaced: see below |
| Count quads by predicate | 3 | Lists the groups |
| That, with `MIN(?g)` and `MAX(?g)`, to tell whether one graph holds all | 1,149 | No |
| Any ten values, with their graphs | 4 | The sample that a page opens with |
| Ten values in order, with their graphs | 13 | Only after "Show all" |

I had guessed that counts must be capped. They are nearly free, unless several stores hold many of the links: then stores send them all, for the gateway to drop repeats. So groups are listed by their quads, and a group of over 10,000 says "up to" until its own count arrives. A group of up to ten needs no count, since its sample is whole.

## In a browser

Milliseconds from a change of address until the facts are in the page: medians of 21, taking the resources in turn, with `cache=off`. Headless Chromium and one node shared three cores of a shared machine, so differences under 10 ms are noise. The node had 14 stores of public drug data (2.9 million triples), and the made-up hubs.

| Resource | Counting first: copy | stores | Now: copy | stores | Then "Show all": copy | stores |
|---|---:|---:|---:|---:|---:|---:|
| A leaf, with 2 or 3 facts | 40 | 44 | 36 | 38 | | |
| A million links to it | 40 | 46 | 42 | 36 | 19 | 26 |
| A million links from it | 35 | 34 | 38 | 32 | 20 | 27 |
| A million links, each in two stores | 33 | 1,891 | 37 | 34 | 20 | 1,544 |
| Warfarin, with 2,765 facts | 77 | 94 | 75 | 83 | 19 | 22 |

The 1,544 ms is the wait for that count. The floor is three round trips in a row: the name, which fixes the version, the groups and the samples. Past that, time goes by the number of groups, a request or two for each, and not by their size.

Not bounded: one fact that very many graphs repeat gives a row for each graph.

## Names

Names are joined in the same query, and chosen there by `MIN`. A second query with `VALUES` could not name blank nodes, and would make a shape for each number of rows. It also lets a group of up to 10,000 be paged by name.

The drug data names things with `rdfs:label`, `skos:altLabel`, `skos:notation` and a `symbol` of its own vocabulary, which no fixed list of IRIs would have. So predicates are taken from `/predicates`, which heeds the token, by their last segment.

## Search

Each typed word becomes `(w OR w* OR w~N)`. The engine adds up the clauses' scores, so one query ranks whole words over beginnings over misspellings. On the drug data "warferin", "ibuprophen", "acetominophen", "metfor", "tp53", "cyp2c9" and "type 2 diabetis" each put what was meant first. "asprin" finds genes, since that data has no such name for the drug. With no text index, a search of its 257,000 names took about 200 ms.
