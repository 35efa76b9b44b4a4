# A search's time told how common its words are in hidden stores

Status: fixed

- **Found by** a review of the stated limits of access control.
- **How it showed.** A phrase took longer if its words were common in stores that the token may not read: 403 candidates, where its own store had 3.
- **Cause.** A predicate had one index for all stores.
- **Fix.** An index has a scope: a predicate and some stores. A reader who may not read all of a predicate's stores gets an index of its own, by the same rules of when one pays. Dropping hidden candidates sooner, or indexing positions, would still have walked hidden postings.
- **Cost.** One more index for each set of rights that searches a shared predicate. Such a token scans until its own is built, even if others have one.
- **Notes.** Times still depend on how large hidden stores are, as they do on any load that shares a machine.
- **Test.** `TextIndexHostTest.aReaderGetsNoCandidatesFromStoresThatItMayNotRead` counts the candidates. `SearchDifferentialTest` compares both kinds of index with a scan.
