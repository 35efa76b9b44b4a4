# Matching blank nodes

## The problem

A refresh keeps a stored component of blank nodes if the source has an isomorphic one, since other stores may name its nodes. The first matcher missed rings and long lists, and needed all quads of both sides in memory.

## Telling whether two components are alike

| Option | Why, or why not |
|---|---|
| More rounds of colour refinement | A list of n equal members needs n rounds of n steps, and a ring is never told apart. |
| Jena's isomorphism test | It compares pairs, so n similar components take n² tests, and it knows no quads. |
| A canonical form, as RDFC-1.0 has | Exponential for k equal branches unless automorphisms are tracked. |
| **A greedy form, and a search only if that fails** | Chosen. |

Refinement splits cells as Hopcroft's algorithm does, so lists, stars and trees of 20,000 nodes take well under a second each. The greedy form is the same for isomorphic components whenever the tied vertices are interchangeable. Otherwise, as for triangles and hexagons on one hub, a search follows the stored side's traces. It gives up after 20 million steps, and the component is then written anew. Only equal forms count as a match, so no hash can keep wrong data.

## Memory

A union-find over hashes of labels gives each component a sum that no label affects. Quads are partitioned on disk by that sum, and each of the 1,024 partitions is matched by itself. What remains in memory is 96 bytes for a node, and one partition.

An unchanged dump, with a heap of 1 GiB, on three cores shared with the store:

| Statements | Before | After |
|---|---|---|
| 150,000 in pairs | 2.0 s | 2.4 s |
| 200,000 in pairs | Rewritten | Kept |
| 5,000,000 in pairs | Over the limit | Kept, 37 s |
| 300,000 in one chain | Over the limit | Kept, 4.5 s |
| 750,000 in one chain | Over the limit | Rewritten, with a note |

Each figure is one run.
