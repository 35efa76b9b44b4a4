# A path search with an open end and a least length lists all paths

Status: open

- **Found by** the author of path search.
- **How it shows.** In a clique of twelve nodes, `path:distance` from one node with `path:minPathLength 2` has eleven rows, and gets `LIMIT_EXCEEDED`. No answer is wrong.
- **Cause.** A node that is nearer than the least length has no distance that a breadth-first search could give, since a path may repeat no node. `PathFinder.listFromOneEnd` lists every path up to the greatest length, and the shortest are picked afterwards.
- **Considered.** A two-ended search for each such node would repeat the given end's levels for each, and is quadratic where today's search is quick. Listing one length at a time, to the nodes that still lack a path, has to sort the steps again for each length, and cannot tell when to give up on a node. Neither was built.
- **Test.** `PathSearchTest.andListsNoLongerOnes` is expected to fail.
