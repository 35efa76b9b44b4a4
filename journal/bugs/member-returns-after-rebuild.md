# A member that missed a rebuild brought the old Raft history back

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** Its longer log won an election. A refused write was visible, and writes kept failing.
- **Cause.** Nothing told two Raft histories apart.
- **Fix.** A log has a name, which an operator's command changes. Members with different names exchange no Raft message. One that finds a majority working under another name sets its log aside.
- **Test.** `LedgerFaultsTest.aMemberThatMissedARebuildGivesUpItsLongerLog`, for a stopped member and one that was cut off. It failed with the rule taken out.
- **Notes.** Cost: a member that missed `ledger-override` copies the others' whole state.
