# Changes during a waiver left nodes behind, or waited for hours

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** During a waiver, a refused `add-store` left its new nodes running, and `add-replica` of the waived store waited for a copy that could not catch up.
- **Cause.** The waiver was looked at only when the layout was changed, and never for a new copy.
- **Fix.** `add-store` and `drain` ask before they start a node or a copy. No copy of a waived store is begun.
- **Test.** `ChangesInAWaiverTest`
- **Notes.** A waiver that begins while such a command runs can still leave an idle node, which `remove-node` takes away.
