package dev.hindsight.ledger.state;

import static dev.hindsight.ledger.Writes.LAYOUT;
import static dev.hindsight.ledger.Writes.insert;
import static dev.hindsight.ledger.Writes.iri;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Standby;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Command.Holder;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Outcome.Reason;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.UnplacedDeletes;
import dev.hindsight.ledger.Writes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerStateTest {
  private final LedgerState state = new LedgerState(LAYOUT);
  private final List<Holder> holders = Writes.incarnateAll(this::execute, 0);

  private Outcome execute(Command command) {
    return state.execute(command, 1);
  }

  private long version() {
    return state.catalog().version();
  }

  private Command.Commit write(String subject, String predicate, List<Holder> by) {
    return new Command.Commit(
        insert(version(), subject, predicate, "o"), state.catalog().layout().epoch(), by, null, "");
  }

  private Command.Commit write() {
    return write("s", "p", holders);
  }

  /** With the leader's part in a change of keepers. */
  private Outcome amend(Change change) {
    execute(new Command.HandedOver(0, 1));
    if (change instanceof LayoutChange.AddVoter(_, String node)) {
      assertRefused(
          Reason.KEEPERS_CHANGING, execute(new Command.Amend(Writes.id(version()), change)));
      execute(new Command.CaughtUp(node));
    }
    return execute(new Command.Amend(Writes.id(version()), change));
  }

  private Outcome update(long readVersion, Region read) {
    return execute(
        new Command.Commit(
            insert(version(), "x", "x", "x"),
            LAYOUT.epoch(),
            holders,
            new ReadSet(readVersion, List.of(read)),
            ""));
  }

  private static void assertRefused(Reason reason, Outcome outcome) {
    assertEquals(reason, assertInstanceOf(Outcome.Refused.class, outcome).reason());
  }

  private static void assertCommitted(Outcome outcome) {
    assertInstanceOf(Outcome.Committed.class, outcome);
  }

  @Test
  void aNameThatAStoreTakesFromAnotherConflictsWithAReadOfItsNames() {
    assertRefused(Reason.READ_CHANGED, updateThatMissesATake(Release.THIRD_LEVEL));
    assertCommitted(update(version(), ReadSet.graphNamesOf(0)));
  }

  /** Members of release 0.5.0 commit it, and all must decide alike. */
  @Test
  void aTakenNameIsNoConflictAtTheSecondLevel() {
    assertCommitted(updateThatMissesATake(Release.SECOND_LEVEL));
  }

  private Outcome updateThatMissesATake(int level) {
    assertCommitted(amend(new Change.RaiseLevel(level)));
    Function<Integer, Command> takeBy =
        store ->
            Writes.commit(
                CommitRecord.builder()
                    .surveyed(Set.of(1 - store), GraphHomes.EMPTY.listing(iri("g"), store))
                    .build(Writes.id(version())),
                List.of());
    assertCommitted(execute(takeBy.apply(1)));
    assertCommitted(update(version(), ReadSet.graphNamesOf(0)));
    long read = version();
    assertCommitted(execute(takeBy.apply(0)));
    return update(read, ReadSet.graphNamesOf(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {Release.SECOND_LEVEL, Release.THIRD_LEVEL})
  void theEndOfAStandbysKeysIsNotedFromTheThirdLevel(int level) {
    assertCommitted(amend(new Change.RaiseLevel(level)));
    Standby first = new Standby(true, 1, 5, 5, 0);
    Standby whole = new Standby(true, 1, 9, Standby.NOTHING, 0);
    for (Standby.Step step :
        List.of(new Standby.Step(null, first), new Standby.Step(first, whole))) {
      assertCommitted(
          execute(
              Writes.commit(
                  CommitRecord.builder().step(step).build(Writes.id(version())), List.of())));
    }
    assertEquals(level == Release.THIRD_LEVEL ? version() : 0, Standby.keysEnded(state.catalog()));
  }

  @Test
  void commitsAreLinkedShardByShard() {
    List<Holder> both =
        Stream.concat(holders.stream(), Writes.incarnateAll(this::execute, 1).stream()).toList();
    Command.Commit first = write();
    CommitRecord second = CommitRecord.builder().shard(0).shard(1).build(Writes.id(0));
    execute(first);
    amend(new Change.Setting("k", "v"));

    assertEquals(new Outcome.Committed(3, List.of(1L, 0L)), execute(Writes.commit(second, both)));
    assertEquals(
        List.of(new Link(1, 0, first.record().id()), new Link(3, 1, second.id())),
        state.commits(0, 0).links());
    assertEquals(List.of(new Link(3, 0, second.id())), state.commits(1, 0).links());
  }

  @Test
  void aRepeatOfAKeyAsksTheHeirsOfASplitShard() {
    execute(new Command.Commit(insert(0, "s", "p", "o"), LAYOUT.epoch(), holders, null, "key"));
    assertCommitted(amend(new LayoutChange.SplitShard(0)));
    assertEquals(new Outcome.Duplicate(1, List.of(2, 3)), execute(new Command.Recall("key")));

    for (int heir : List.of(2, 3)) {
      Writes.incarnateAll(this::execute, heir)
          .forEach(holder -> execute(new Command.Applied(holder, 1)));
    }
    assertEquals(new Outcome.Duplicate(1), execute(new Command.Recall("key")));
  }

  @Test
  void aKeyIsKnownByItsAliasAndRecordedWithoutIt() {
    execute(new Command.Commit(insert(0, "s", "p", "o"), LAYOUT.epoch(), holders, null, "old sum"));
    execute(
        new Command.Commit(
            insert(0, "s", "p", "o"), LAYOUT.epoch(), holders, null, "name|secret sum"));
    assertEquals(new Outcome.Duplicate(1, List.of(0)), execute(new Command.Recall("new|old sum")));
    assertEquals(
        new Outcome.Duplicate(2, List.of(0)), execute(new Command.Recall("name|other sum")));
  }

  @Test
  void aRepeatedWriteGetsItsVersionEvenIfItWouldNowBeRefused() {
    Command.Commit write = write();
    execute(write);
    Writes.incarnateAll(this::execute, 0);

    assertEquals(new Outcome.Committed(1, List.of()), execute(write));
    assertEquals(
        new Outcome.Committed(1, List.of()), execute(new Command.Abort(write.record().id())));
    assertEquals(1, version());
  }

  @Test
  void anAbortedWriteNeverCommits() {
    Command.Commit write = write();

    assertRefused(Reason.ABORTED, execute(new Command.Abort(write.record().id())));
    assertRefused(Reason.ABORTED, execute(write));
    execute(write());
    IntStream.rangeClosed(0, SettledWrites.FLOOR_TICKS).forEach(_ -> execute(new Command.Tick()));
    assertRefused(Reason.EXPIRED, execute(write));
    assertTrue(state.commits(0, 0).isOrphan(write.record().id()));
    assertCommitted(execute(write()));
  }

  @Test
  void holdersMustBeAMajorityOfCurrentVoters() {
    amend(new LayoutChange.AddFollower(0, "f"));
    Holder follower = Writes.incarnate(this::execute, 0, "f");
    Holder reborn = Writes.incarnate(this::execute, 0, "b");

    for (Holder second : List.of(holders.get(0), holders.get(1), follower)) {
      assertRefused(
          Reason.STALE_HOLDERS, execute(write("s", "p", List.of(holders.get(0), second))));
    }
    assertCommitted(execute(write("s", "p", List.of(holders.get(0), reborn))));
  }

  @Test
  void aLateCopyOfAStartDoesNotEndALaterLife() {
    execute(new Command.Incarnate(0, "a", 1));
    Outcome second = execute(new Command.Incarnate(0, "a", 2));

    assertRefused(Reason.STALE_HOLDERS, execute(new Command.Incarnate(0, "a", 1)));
    assertEquals(second, execute(new Command.Incarnate(0, "a", 2)));
  }

  @Test
  void anIdempotencyKeyAppliesOnceAndOnlyToItsRequest() {
    Function<String, Outcome> send =
        key -> execute(new Command.Commit(write().record(), LAYOUT.epoch(), holders, null, key));
    assertEquals(new Outcome.Done(), execute(new Command.Recall("key 1")));
    assertCommitted(send.apply("key 1"));

    assertEquals(new Outcome.Duplicate(1, List.of(0)), send.apply("key 1"));
    assertEquals(new Outcome.Duplicate(1, List.of(0)), execute(new Command.Recall("key 1")));
    assertRefused(Reason.INVALID, send.apply("key 2"));
    assertCommitted(send.apply("other 1"));
  }

  @Test
  void aGraphKeepsItsFirstHome() {
    IntFunction<Outcome> assign =
        store ->
            execute(
                Writes.commit(
                    CommitRecord.builder().graph(iri("g"), store).build(Writes.id(0)), List.of()));

    assertCommitted(assign.apply(1));
    assertRefused(Reason.GRAPH_HOME, assign.apply(0));
    assertRefused(Reason.INVALID, assign.apply(2));
    assertRefused(
        Reason.GRAPH_HOME,
        execute(
            new Command.Commit(
                write().record(),
                LAYOUT.epoch(),
                holders,
                null,
                "",
                List.of(iri("g")),
                UnplacedDeletes.NONE,
                null)));
  }

  @Test
  void aWriteThatWouldPassTheLimitOnGraphsIsRefused() {
    CommitRecordBuilder graphs = CommitRecord.builder();
    IntStream.range(0, GraphHomes.MAX_LISTED).forEach(i -> graphs.graph(iri("g" + i), 0));

    assertRefused(Reason.INVALID, execute(Writes.commit(graphs.build(Writes.id(0)), List.of())));
    assertEquals(2, state.catalog().homes().listed().size());
  }

  private Command.Commit newGraph(int number) {
    return Writes.commit(
        CommitRecord.builder().graph(iri(number + "g".repeat(12 << 20)), 0).build(Writes.id(0)),
        List.of());
  }

  @Test
  void aWriteThatWouldMakeTheCatalogTooLargeToSendIsRefused() {
    assertCommitted(execute(write()));
    IntStream.range(0, 3).forEach(number -> assertCommitted(execute(newGraph(number))));

    assertRefused(Reason.INVALID, execute(newGraph(3)));
    assertRefused(Reason.INVALID, execute(write("s", "p".repeat(3 << 20), holders)));
    assertCommitted(execute(write()));
  }

  @Test
  void anUpdateIsRefusedOnlyIfWhatItReadHasChanged() {
    execute(write("s", "p", holders));
    Term[] written = {iri("s"), iri("p"), iri("o")};
    for (int bound = 0; bound < 8; bound++) {
      Term[] read = new Term[3];
      for (int at = 0; at < 3; at++) {
        read[at] = (bound >> at & 1) == 0 ? null : written[at];
      }
      assertRefused(Reason.READ_CHANGED, update(0, Region.of(read[0], read[1], read[2])));
      assertCommitted(update(version(), Region.of(read[0], read[1], read[2])));
      if (bound != 0) {
        read[Integer.numberOfTrailingZeros(bound)] = iri("other");
        assertCommitted(update(0, Region.of(read[0], read[1], read[2])));
      }
    }
  }

  @Test
  void wholesaleWritesConflictWithEveryKey() {
    Region read = Region.of(iri("s"), iri("p"), null);
    for (CommitRecordBuilder big :
        List.of(
            CommitRecord.builder().deleteMany(1, iri("p"), 5),
            CommitRecord.builder().deleteAny(1))) {
      long before = version();
      execute(Writes.commit(big.build(Writes.id(before)), List.of()));

      assertRefused(Reason.READ_CHANGED, update(before, read));
    }
  }

  @Test
  void aReadOlderThanTheWindowIsJudgedByPredicate() {
    execute(write("s", "p", holders));
    IntStream.range(0, RecentWrites.WINDOW_WEIGHT / 2)
        .forEach(_ -> execute(write("s", "busy", holders)));

    assertRefused(Reason.READ_CHANGED, update(0, Region.of(iri("s"), iri("p"), null)));
    assertCommitted(update(1, Region.of(iri("s"), iri("p"), null)));
  }

  @Test
  void recordsAreTruncatedOnlyOnceAMajorityOfCurrentLivesHasAppliedThem() {
    IntStream.range(0, ShardHistory.KEPT_FOR_STRAGGLERS + 10).forEach(_ -> execute(write()));
    execute(new Command.Applied(holders.get(0), version()));
    Holder reborn = Writes.incarnate(this::execute, 0, "a");
    execute(new Command.Applied(holders.get(1), version()));
    assertRefused(Reason.STALE_HOLDERS, execute(new Command.Applied(holders.get(0), version())));
    assertEquals(0, state.commits(0, 0).truncatedThrough());

    execute(new Command.Applied(reborn, version()));
    assertEquals(10, state.commits(0, 0).truncatedThrough());
    assertEquals(List.of(), state.commits(0, 9).links());
    assertEquals(11, state.commits(0, 10).links().getFirst().version());

    execute(new Command.Applied(holders.get(2), version()));
    assertEquals(version(), state.commits(0, 0).truncatedThrough());
  }

  @Test
  void votersChangeOnlyOnceTheNewOnesHoldEverything() {
    execute(write("s", "p", holders.subList(0, 2)));
    Command.Commit staged = write();
    assertCommitted(amend(new LayoutChange.AddVoter(0, "d")));
    assertRefused(Reason.STALE_EPOCH, execute(staged));
    assertRefused(Reason.STALE_HOLDERS, execute(write("s", "p", holders.subList(0, 2))));

    Command early = new Command.Amend(Writes.id(version()), new LayoutChange.DropNode(0, "a"));
    assertRefused(Reason.NOT_SETTLED, execute(early));
    execute(new Command.Applied(Writes.incarnate(this::execute, 0, "d"), 1));
    assertRefused(Reason.ABORTED, execute(early));
    assertCommitted(amend(new LayoutChange.DropNode(0, "a")));
  }

  private Command.Commit unstaged(int shard, int bytes) {
    return new Command.Commit(
        CommitRecord.builder().shard(shard).build(Writes.id(version())).carrying(new byte[bytes]),
        state.catalog().layout().epoch(),
        List.of(),
        null,
        "");
  }

  @Test
  void anUnstagedWriteIsKeptThroughSnapshotsUntilAMajorityHasAppliedIt() {
    Command.Commit write = unstaged(0, 7);
    assertCommitted(execute(write));
    execute(new Command.Applied(holders.get(0), 1));

    LedgerState restarted = LedgerState.decode(new Decoder(bytes(state)));
    assertEquals(7, restarted.commits(0, 0).carried().get(write.record().id()).length);
    restarted.execute(new Command.Applied(holders.get(1), 1), 1);
    assertEquals(Map.of(), restarted.commits(0, 0).carried());
  }

  @Test
  void aDeadShardTakesBoundedRoomAndLeavesSomeForTheOthers() {
    assertCommitted(execute(unstaged(0, (int) UnstagedWrites.MOST_BYTES_PER_SHARD)));
    Command.Commit late = unstaged(0, 1);

    assertRefused(Reason.NOT_SETTLED, execute(late));
    assertCommitted(execute(write()));
    assertCommitted(execute(unstaged(1, 1)));
    holders.forEach(holder -> execute(new Command.Applied(holder, 1)));
    assertRefused(Reason.ABORTED, execute(late));
    assertCommitted(execute(unstaged(0, 1)));
  }

  @Test
  void unstagedWritesAllowOneChangeOfVotersUntilTheyAreReported() {
    execute(unstaged(0, 1));
    assertCommitted(amend(new LayoutChange.AddVoter(0, "d")));
    assertRefused(Reason.NOT_SETTLED, amend(new LayoutChange.DropNode(0, "a")));

    holders.forEach(holder -> execute(new Command.Applied(holder, 1)));
    execute(unstaged(0, 1));
    assertCommitted(amend(new LayoutChange.DropNode(0, "a")));
  }

  @Test
  void aSplitShardTakesNoMoreWrites() {
    execute(write());
    assertCommitted(amend(new LayoutChange.SplitShard(0)));

    assertRefused(Reason.STALE_EPOCH, execute(write()));
    assertEquals(1, state.commits(2, 0).truncatedThrough());
    assertRefused(Reason.NOT_SETTLED, amend(new LayoutChange.SplitShard(2)));
  }

  @Test
  void aCopyRestartedFromSnapshotsNeverDiverges() {
    Random random = new Random(7);
    List<Holder> lives = new ArrayList<>(holders);
    List<Command> sent = new ArrayList<>(List.of(write()));
    LedgerState copy = state;
    for (int step = 0; step < 3000; step++) {
      if (step % 20 == 0) {
        copy = LedgerState.decode(new Decoder(bytes(copy)));
      }
      int node = random.nextInt(3);
      long past = Math.max(0, version() - random.nextInt(30));
      Command command =
          switch (random.nextInt(13)) {
            case 0 -> new Command.Tick();
            case 1 -> new Command.Incarnate(0, Writes.REPLICAS.get(node), random.nextLong());
            case 2 -> new Command.Applied(lives.get(node), past);
            case 3 -> sent.get(random.nextInt(sent.size()));
            case 4 -> new Command.Abort(Writes.id(past));
            case 5 ->
                new Command.Amend(
                    Writes.id(past),
                    random.nextBoolean()
                        ? new LayoutChange.AddVoter(0, "d")
                        : new LayoutChange.DropNode(0, "d"));
            case 6 ->
                random.nextBoolean() ? new Command.CaughtUp("d") : new Command.HandedOver(0, 1);
            default ->
                new Command.Commit(
                    insert(past, "s" + random.nextInt(50), "p" + node, "o"),
                    state.catalog().layout().epoch(),
                    List.copyOf(lives),
                    random.nextBoolean()
                        ? null
                        : new ReadSet(past, List.of(Region.of(iri("s1"), null, null))),
                    random.nextBoolean() ? "" : "k" + random.nextInt(500));
          };
      sent.add(command);
      Outcome outcome = execute(command);
      if (command instanceof Command.Incarnate start
          && outcome instanceof Outcome.Incarnation life) {
        lives.set(
            Writes.REPLICAS.indexOf(start.node()), new Holder(0, start.node(), life.incarnation()));
      }
      Outcome copied =
          copy.execute(
              Codec.command(new Decoder(Codec.command(new Encoder(), command).toBytes())), 1);
      assertEquals(
          outcome, Codec.outcome(new Decoder(Codec.outcome(new Encoder(), copied).toBytes())));
    }
    assertArrayEquals(bytes(state), bytes(copy));
    assertTrue(version() > 500);
  }

  private static byte[] bytes(LedgerState state) {
    Encoder out = new Encoder();
    state.encode(out);
    return out.toBytes();
  }

  @Test
  void theRepeatOfAWriteToAStoreThatWasDroppedWaitsForNoShard() {
    Term term = LAYOUT.store(1).graph();
    CommitRecord record =
        CommitRecord.builder()
            .insert(LAYOUT.shard(1), new Quad(term, term, term, term))
            .build(Writes.id(0));
    assertCommitted(
        execute(
            new Command.Commit(
                record, LAYOUT.epoch(), Writes.incarnateAll(this::execute, 1), null, "key")));
    assertEquals(new Outcome.Duplicate(1, List.of(1)), execute(new Command.Recall("key")));

    assertCommitted(execute(new Command.Amend(Writes.id(1), new LayoutChange.DropStore("genes"))));
    assertEquals(new Outcome.Duplicate(1), execute(new Command.Recall("key")));
  }

  @Test
  void aLateCopyOfARefusedCommitIsRefusedEvenIfTheReasonHasPassed() {
    GraphHomes.Claim claim = new GraphHomes.Claim(GraphPrefix.parse("urn:doc:"), 1);
    assertCommitted(
        execute(Writes.commit(CommitRecord.builder().claim(claim).build(Writes.id(0)), List.of())));
    Command late =
        Writes.commit(
            CommitRecord.builder().shard(0).graph(Term.iri("urn:doc:1"), 0).build(Writes.id(0)),
            holders);
    assertRefused(Reason.GRAPH_HOME, execute(late));
    assertCommitted(
        execute(
            Writes.commit(CommitRecord.builder().empty(1).build(Writes.id(version())), List.of())));

    assertRefused(Reason.ABORTED, execute(late));
  }

  @Test
  void aStandbyDropsAStoreOnlyFromTheSecondLevel() {
    Standby.Step step = new Standby.Step(null, new Standby(true, 1, 5, 5, 0));
    assertCommitted(
        execute(Writes.commit(CommitRecord.builder().step(step).build(Writes.id(0)), List.of())));
    LayoutChange drop = new LayoutChange.DropStore("genes");
    assertEquals(Outcome.Refused.invalid(Standby.REFUSAL), amend(drop));
    assertCommitted(amend(new Change.RaiseLevel(2)));
    assertCommitted(amend(drop));
    assertTrue(Standby.awaitsRefill(state.catalog()));
  }

  @Test
  void aLoadThatClaimsAPrefixHearsOfARivalsGraphUnderIt() {
    assertCommitted(amend(new Change.RaiseLevel(2)));
    state.stamp(0, 1);
    CommitRecordBuilder load =
        CommitRecord.builder().vague(1).claim(new GraphHomes.Claim(GraphPrefix.parse("urn:d:"), 1));
    CommitRecord unaware = load.build(Writes.id(version()));
    CommitRecordBuilder rival = CommitRecord.builder().graph(Term.iri("urn:d:1"), 0);
    assertCommitted(execute(Writes.commit(rival.build(Writes.id(version())), List.of())));
    assertRefused(Reason.GRAPH_HOME, execute(Writes.commit(unaware, List.of())));
    assertCommitted(execute(Writes.commit(load.build(Writes.id(version())), List.of())));
  }
}
