# A nearly full copy is dropped for small loads of new terms

Status: fixed

- **Found by** loading 5% more triples, twice, into a copy at 85% of its limit ([the figures](../swapping-tables.md#one-way-to-change-a-copy)).
- **How it showed.** The first load grew the copy by 30%. The second found no room, so the copy was built anew, and the stores answered meanwhile. No answer was wrong.
- **Cause.** A load's terms lay in the heap, at some 45 bytes each, unless they were 65,000 or more.
- **Fix.** Every load's new terms are kept packed (7aadc167).
- **Test.** `ServingCopiesTest.andAlsoIfTheLoadsHaveNewTerms`
