# A nearly full copy is dropped for small loads of new terms

Status: open

- **Found by** loading 5% more triples, twice, into a copy at 85% of its limit ([the figures](../swapping-tables.md#one-way-to-change-a-copy)).
- **How it showed.** The first load grew the copy by 30%. The second found no room, so the copy was built anew, and the stores answered meanwhile. No answer was wrong.
- **Cause.** Not proved. New terms get ids far from the old ones, which widens the codes of every chunk that a scattered load touches, and terms that come one by one take several times the room of sorted ones.
- **Fix.** None was tried.
- **Test.** `ServingCopiesTest.andAlsoIfTheLoadsHaveNewTerms`, expected to fail. The same loads of known terms pass.
