# A fragment whose width is damaged makes much garbage

Status: fixed

- **Found by** `FragmentFuzzTest`, once, on a machine with a load of 150.
- **How it showed.** One damaged request made the replica's loop allocate 725 MB, where the test allows 256.
- **Cause.** Its number of slots had become 730,537, which is within the decoder's limit of 2^20. A batch has an array with a place for each slot, here 2.9 MB, so a few hundred batches would account for the total. That was read from the request's bytes; a replay on other data did not show it.
- **Why only then.** The test's random numbers depend on how many requests and pages there are, and a stall adds some. So a crowded machine tries other damage than a quiet one.
- **Fix.** A lower limit could refuse a valid request, since an update takes several slots for each of up to 65,536 patterns. So a replica narrows a fragment of over 1,024 slots to those that its plan uses. The differential tests were run once with every fragment narrowed. A request in which the width and a slot are both damaged to large numbers is still wide; numbering the slots afresh would end that too, and was not built.
- **Test.** `FragmentTest.aReplicaMakesNoRoomForSlotsThatNothingUses`.
