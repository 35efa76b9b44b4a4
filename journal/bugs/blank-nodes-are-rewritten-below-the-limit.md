# Blank nodes were rewritten below the stated limit

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** With 1 GiB, 200,000 unchanged statements were rewritten, where the manual said 300,000.
- **Cause.** All quads of both sides had to fit in memory, and the figure counted one side.
- **Fix.** [Components are sorted on disk](../matching-blank-nodes.md). Five million statements now stay with that heap, and the source's `note` says when a limit is passed.
- **Test.** The tester's script, with 200,000 and 5,000,000 statements. `QuadDifferenceTest` covers the sorting, but not this size.
