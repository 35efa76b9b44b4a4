# A very large `BIND` behind a join or a subquery breaks the answer off

Status: open

- **Found by** the work on copy-keeps-computed-terms.
- **How it showed.** With a gateway of 300 MB, 200,000 `BIND`s of 500 bytes ended the answer with an error: behind a subquery on a copy and on the stores, and behind a join of three patterns on the stores.
- **Cause.** A gateway forgets terms only between the pages or batches of a plan's first steps. Here those give 100 rows at once, and all the rest follows from them. A replica also keeps the terms of a `BIND` that lies inside a join that it may reorder.
- **Fix.** Ending a fragment's join before its `BIND` was tried, and taken back: the join on the stores still failed, at the gateway's limit, and a like one in a test still filled the replica. The replica's way, to drop what one batch has added, does not suit a gateway, whose later steps gather ids.
- **Test.** `LargeBindsTest.onACopyBehindASubquery`, expected to fail
