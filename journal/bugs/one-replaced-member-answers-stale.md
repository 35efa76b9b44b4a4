# A ledger member that was replaced while cut off gave old answers

Status: fixed

- **Found by** tests of recovery.
- **How it showed.** One of three machines was cut off and replaced. Later it reached a member that lagged, and its gateway answered 200 without an acknowledged write. In the simulation, the old process also elected that member leader, and two that were replaced in turn accepted a revoked token.
- **Cause.** Readers, Raft and the leader's announcements counted members by name. The old and the new process each made a majority with another member, and the two did not overlap.
- **Fix.** See [member generations](../member-generations.md). A round also counts only members of one era, and a machine that the log has replaced begins no cold start.
- **Cost.** It needs level 2. A member joins one or two round trips later, and only once a majority of the others can call it, where the leader used to be enough.
- **Test.** `ReplacedMemberScenesTest`. Its first three scenes failed before the fix. A third of the storms now replace single members.
