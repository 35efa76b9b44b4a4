package dev.hindsight.ledger.client;

import static dev.hindsight.ledger.Writes.LAYOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.client.LedgerAdmin.ReplicaReport;
import dev.hindsight.ledger.state.LedgerState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rebuilds in a row, of which the first has not heard every replica. */
class RestorationTest {
  private static final Link FIRST = new Link(7, 5, new WriteId(5, 1, 1));
  private static final Link SECOND = new Link(8, 7, new WriteId(6, 1, 2));

  private LedgerState state = new LedgerState(LAYOUT);
  private long rebuilds;

  private static ReplicaReport replica(long applied, WriteId... staged) {
    return new ReplicaReport(0, applied, List.of(), Set.of(staged), List.of());
  }

  /** Gives the commits that the shard has yet to apply. */
  private List<Link> rebuild(boolean allAsked, List<Link> proven, ReplicaReport... replicas) {
    Mark mark = new Mark(++rebuilds, rebuilds * 2 * Eras.GAP);
    Command.Restore restore =
        new Restoration(
                LAYOUT, List.of(replicas), proven, List.of(), state.catalog().version(), allAsked)
            .command(
                CommitRecord.builder(),
                List.of(),
                new Command.Renewal(mark, Map.of(), List.of(), new byte[0]));
    assertInstanceOf(Outcome.Done.class, state.execute(restore));
    return state.commits(0, restore.tails().getFirst().base()).links();
  }

  private static List<WriteId> ids(List<Link> links) {
    return links.stream().map(Link::id).toList();
  }

  @Test
  void aWriteThatGotANewVersionIsNotAppliedAgainByAReplicaThatHadItUnderItsFirst() {
    ReplicaReport behind = replica(5, FIRST.id(), SECOND.id());
    List<Link> renumbered = rebuild(false, List.of(FIRST, SECOND), behind);
    state = new LedgerState(LAYOUT);
    assertEquals(List.of(SECOND.id()), ids(rebuild(true, renumbered, behind, replica(7))));
  }

  @Test
  void aWriteIsFinishedThoughTheSurvivingLogHasALaterOne() {
    ReplicaReport behind = replica(5, FIRST.id(), SECOND.id());
    rebuild(false, List.of(SECOND), behind);
    assertEquals(
        Set.of(FIRST.id(), SECOND.id()),
        Set.copyOf(ids(rebuild(true, List.of(FIRST, SECOND), behind))));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aWriteThatIsFoundLateKeepsItsPlaceBeforeALaterOne() {
    ReplicaReport behind = replica(5, FIRST.id(), SECOND.id());
    rebuild(false, List.of(SECOND), behind);
    assertEquals(
        List.of(FIRST.id(), SECOND.id()), ids(rebuild(true, List.of(FIRST, SECOND), behind)));
  }

  @Test
  void anotherShardKeepsItsLogUntilAMajorityHasWhatOneReplicaShowedTheRebuild() {
    rebuild(true, List.of(FIRST), replica(5, FIRST.id()), replica(7));
    Command settled = new Command.Settled(1, 7, 7);
    assertInstanceOf(Outcome.Refused.class, state.execute(settled));
    state.execute(new Command.Confirmed(Map.of(0, 7L)));
    assertInstanceOf(Outcome.Done.class, state.execute(settled));
  }
}
