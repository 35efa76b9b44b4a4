# A ring of blank nodes was rewritten at each refresh

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** An unchanged benzene ring took a version each time, and links to it broke.
- **Cause.** Nodes of one colour were numbered as they came, and refinement stopped after 16 rounds.
- **Fix.** [Individualization and refinement](../matching-blank-nodes.md), with a search where the first choice fails.
- **Test.** `QuadDifferenceTest.symmetricalStructuresStay`, `aLongChainAWideStarAndADeepTreeStay`
