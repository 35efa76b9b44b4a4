# A load that was slow to commit had a copy rebuilt twice

Status: fixed

- **Found by** a run of CI on a fresh clone.
- **How it showed.** `ServingCopiesTest.aWornCopyIsNotReplacedByAPeersThatIsAsWorn` counted three builds for two.
- **Cause.** A copy takes a load's terms in before the commit, and they counted as wear at once. On a busy machine the successor was built before the commit, then took the same load in, and was as worn. The first guess, a race in the lender, was not needed: holding the commit back for four seconds shows it with no peer.
- **Fix.** Only the wear from before the loads that are still staged counts.
- **Test.** `ServingCopiesTest.aLoadThatIsSlowToCommitWearsOutOnlyOneCopy`.
