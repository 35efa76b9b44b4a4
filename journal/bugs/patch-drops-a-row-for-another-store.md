# A patch dropped a row that named another store's graph

Status: fixed

- **Found by** tests of the changes to queries and files, on the first fix.
- **How it showed.** With `store=a`, `D s p o <g>` for a graph of store b, and then `D s p o`, got 200. The quad stayed. Release 0.4.0 answered 409.
- **Cause.** The fix for deletions with no graph let such a row stand for every earlier row of its triple. But it reaches only the graphs that the request can see. The existing test said so, and its expected row was wrongly taken out.
- **Fix.** Earlier rows of the triple are passed on as deletions again, and so meet the checks for their graphs.
- **Test.** `PatchTest.theLastCommittedRowOfAQuadDecides` has its row back.
