package dev.hindsight.ledger.client;

import static dev.hindsight.ledger.Writes.LAYOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.client.LedgerAdmin.ReplicaReport;
import dev.hindsight.ledger.state.LedgerState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rebuilds in a row, of which the first has not heard every replica. */
class RestorationTest {
  private static final Link FIRST = new Link(7, 5, new WriteId(5, 1, 1));
  private static final Link SECOND = new Link(8, 7, new WriteId(6, 1, 2));

  private LedgerState state = new LedgerState(LAYOUT);
  private List<Hold> holds = List.of();
  private long rebuilds;

  private static ReplicaReport replica(long applied, WriteId... staged) {
    return new ReplicaReport(0, applied, List.of(), Set.of(staged), List.of());
  }

  /** Gives the commits that the shard has yet to apply. */
  private List<Link> rebuild(boolean allAsked, List<Link> proven, ReplicaReport... replicas) {
    Mark mark = new Mark(++rebuilds, rebuilds * 2 * Eras.GAP);
    Command.Restore restore =
        new Restoration(
                LAYOUT,
                List.of(replicas),
                proven,
                holds,
                state.catalog().version(),
                state.remains().lastCommits(),
                allAsked)
            .command(
                CommitRecord.builder(),
                List.of(),
                new Command.Renewal(mark, Map.of(), List.of(), new byte[0]));
    assertInstanceOf(Outcome.Done.class, state.execute(restore));
    long furthest = Stream.of(replicas).mapToLong(ReplicaReport::applied).max().orElseThrow();
    return state.commits(0, furthest).links();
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
  void aWriteThatTheSurvivingLogTookOnAnAbsentReplicasWordIsNotAppliedAgain() {
    ReplicaReport behind = replica(5, FIRST.id());
    rebuild(true, List.of(FIRST), behind, replica(7));
    rebuild(false, List.of(FIRST), behind);
    assertEquals(List.of(), state.commits(0, 7).links());
  }

  @Test
  void aHeldWriteIsFinishedThoughAReplicaThatWasLeftOutOnceAppliedIt() {
    holds = List.of(Hold.of(0, FIRST.id(), 3, List.of()).since(5));
    long wentOnTo = Eras.GAP;
    ReplicaReport returned = new ReplicaReport(0, wentOnTo, List.of(FIRST), Set.of(), List.of());
    assertEquals(
        List.of(FIRST.id()),
        ids(rebuild(true, List.of(FIRST), replica(wentOnTo, FIRST.id()), returned)));
  }

  @Test
  void aShardThatStoppedAmidTheCommitsOfALostRebuildGetsTheRest() {
    Link applied =
        rebuild(false, List.of(FIRST, SECOND), replica(5, FIRST.id(), SECOND.id())).getFirst();
    state = new LedgerState(LAYOUT);
    ReplicaReport halfway =
        new ReplicaReport(0, applied.version(), List.of(applied), Set.of(SECOND.id()), List.of());
    assertEquals(List.of(SECOND.id()), ids(rebuild(true, List.of(SECOND), halfway)));
  }

  @Test
  void noReplicaTakesARenumberedWriteFromAPeerThatHasItUnderItsFirstVersion() {
    List<Link> links = rebuild(false, List.of(FIRST, SECOND), replica(5, FIRST.id(), SECOND.id()));
    List<ShardCommits.Gap> gaps = state.commits(0, 5).gaps();
    assertEquals(
        List.of(FIRST.version(), SECOND.version()),
        Stream.concat(
                Stream.of(5L),
                Stream.of(List.of(FIRST, SECOND), links).flatMap(List::stream).map(Link::version))
            .filter(version -> gaps.stream().anyMatch(gap -> gap.holds(version)))
            .toList());
  }

  @Test
  void aWriteThatIsProvenOnlyUnderANewVersionKeepsItsPlace() {
    ReplicaReport behind = replica(5, FIRST.id(), SECOND.id());
    Link renumbered = rebuild(false, List.of(FIRST), behind).getFirst();
    state = new LedgerState(LAYOUT);
    assertEquals(
        List.of(FIRST.id(), SECOND.id()), ids(rebuild(true, List.of(renumbered, SECOND), behind)));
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
