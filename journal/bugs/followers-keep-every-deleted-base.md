# Followers of a trimmed backup kept every manifest that they had seen

Status: fixed. It was in no release.

- **Found by** a tester of backups, with a short window and a small heap.
- **How it showed.** `backup --follow --keep` and a standby's `restore --follow` ran out of heap.
- **Cause.** Each view of the folder caches its chains' manifests, and only the view that deleted a chain forgot it.
- **Fix.** A view forgets the chains that its latest listing lacks.
- **Test.** `RetentionTest.aViewOfTheFolderForgetsTheChainsThatHaveGone`.
