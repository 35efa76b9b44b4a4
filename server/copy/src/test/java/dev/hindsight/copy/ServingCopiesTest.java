package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.ShardBatch;
import dev.hindsight.writer.protocol.WritePart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real writers, replicas and a ledger. What a copy claims to cover must equal a plain model. */
@Timeout(180)
class ServingCopiesTest {
  private static final List<Term> PREDICATES =
      List.of(Term.iri("urn:p"), Term.iri("urn:q"), Term.iri("urn:r"));
  private static final List<Term> GRAPHS =
      List.of(Term.iri("urn:store:a"), Term.iri("urn:store:b"), Term.iri("urn:other"));
  private static final Term P = PREDICATES.getFirst();
  private static final long A = 1;
  private static final long B = 2;

  /** Past what a record carries, and past what travels without files. */
  private static final int PULLED = 6_000;

  private static final int LOADED = 10_500;

  private final CopyCluster cluster;
  private final Set<Quad> model = new HashSet<>();
  private final Random random = new Random(Long.getLong("seed", 1));

  ServingCopiesTest(@TempDir Path folder) {
    cluster = new CopyCluster(folder);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void wholeAndPartialCopiesAreExactThroughEveryKindOfChange() {
    CopyCluster.Holder whole = cluster.holder("first", CopyCluster.SETTINGS);
    CopyCluster.Holder partial =
        cluster.holder("second", new CopyScope(0, Map.of(P, A | B, PREDICATES.get(1), B)));
    write(whole, List.of(), List.of(), draw(LOADED));
    for (int step = 0; step < Integer.getInteger("steps", 60); step++) {
      if (step % 20 == 15) {
        partial.missing(() -> IntStream.range(0, 4).forEach(_ -> change(whole)));
      } else if (step == 30) {
        whole.ledger.amend(new LayoutChange.SplitShard(2)).join();
      } else if (step == 40) {
        partial.missing(
            () -> {
              write(whole, List.of(), List.of(), draw(20));
              whole.ledger.amend(new LayoutChange.SplitShard(0)).join();
            });
      } else {
        change(whole);
      }
      for (CopyCluster.Holder holder : List.of(whole, partial)) {
        assertExact(holder.copies.at(holder.snapshot()));
        if (step % 5 == 0) {
          assertExact(holder.awaitCovered(P, A | B));
        }
      }
    }
    assertEquals(0, partial.awaitCovered(P, A | B).coverage().stores(PREDICATES.getLast()));
  }

  @Test
  void smallWritesAndLoadsAreCoveredAtTheirOwnVersions() {
    CopyCluster.Holder holder = cluster.holder("first", CopyCluster.SETTINGS);
    write(holder, List.of(), List.of(), draw(50));
    holder.awaitCovered(P, A | B);
    Catalog before = holder.snapshot();
    Set<Quad> earlier = held(P, A | B);

    for (int size : new int[] {3, LOADED, 3}) {
      write(holder, List.of(), List.of(), draw(size));
      ServingCopy.State state = holder.copies.at(holder.snapshot());

      assertEquals(A | B, state.coverage().stores(P) & (A | B));
      assertExact(state);
    }
    assertEquals(earlier, CopyCluster.quads(holder.copies.at(before), P));
    assertEquals(1, holder.copies.status().builds());
  }

  @Test
  void aSecondHolderTakesTheFirstOnesCopy() {
    CopyCluster.Holder first = cluster.holder("first", CopyCluster.SETTINGS);
    write(first, List.of(), List.of(), draw(LOADED));
    first.awaitCovered(P, A | B);
    change(first);
    first.awaitCovered(P, A | B);
    cluster.refuseSegments("a", "b");

    assertExact(cluster.holder("second", CopyCluster.SETTINGS).awaitCovered(P, A | B));
  }

  @Test
  void loadsHaveACopyBuiltWithNoQueryOnceTheyEnd() {
    CopyCluster.Holder first = cluster.holder("first", CopyCluster.SETTINGS);
    AtomicBoolean loading = new AtomicBoolean(true);
    first.copies.anticipate(LOADED / 2, loading::get);
    for (int load = 0; load < 3; load++) {
      write(first, List.of(), List.of(), unique(P));
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(500));
    }
    assertEquals(0, first.copies.status().builds());
    loading.set(false);
    while (first.copies.status().builds() == 0) {
      CopyCluster.pause();
    }
    assertExact(first.awaitCovered(P, A | B));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, Integer.MAX_VALUE})
  void holdersShareABuildWhichOutlastsAHelperThatFails(int tasksBeforeFailing) {
    AtomicInteger asked = new AtomicInteger();
    LocalNetworks.Filter failing =
        (_, service, request) -> {
          if (service == Service.COPY
              && new Decoder(request).natural() == BuildHelpService.TASK
              && asked.getAndIncrement() >= tasksBeforeFailing) {
            throw new HindsightException(ErrorCode.NODE_UNREACHABLE, "it has died");
          }
          return true;
        };
    cluster.toPeers = network -> LocalNetworks.filtered(network, failing);
    CopyCluster.Holder first = cluster.holder("first", CopyCluster.SETTINGS);
    CopyCluster.Holder second = cluster.holder("second", CopyCluster.SETTINGS);
    write(first, List.of(), List.of(), draw(LOADED));
    write(first, List.of(), List.copyOf(model).subList(0, 50), draw(50));
    first.copies.anticipate(0, () -> false);

    assertExact(first.awaitCovered(P, A | B));
    assertExact(second.awaitCovered(P, A | B));
    assertEquals(Math.min(asked.get(), tasksBeforeFailing), second.copies.sharedTasks());
  }

  @Test
  void aHolderThatOnlyTurnsAwayForwardedQueriesBuildsItsCopy() throws InterruptedException {
    CopyCluster.Holder first = cluster.holder("first", CopyCluster.SETTINGS);
    write(first, List.of(), List.of(), draw(10));
    for (int look = 0; !first.copies.isBuilt(); look++) {
      assertTrue(look < 600, "it builds none");
      Thread.sleep(50);
    }
  }

  @Test
  void andBuildsItsOwnIfTheTransferFails() {
    CopyCluster.Holder first = cluster.holder("first", CopyCluster.SETTINGS);
    write(first, List.of(), List.of(), unique(P));
    first.awaitCovered(P, A | B);
    AtomicInteger lost = new AtomicInteger();
    LocalNetworks.Filter failing =
        (_, service, request) -> {
          if (service == Service.COPY && new Decoder(request).natural() == LentImage.READ) {
            lost.incrementAndGet();
            throw new HindsightException(ErrorCode.NOT_READY, "damaged");
          }
          return true;
        };
    cluster.toPeers = network -> LocalNetworks.filtered(network, failing);

    assertExact(cluster.holder("second", CopyCluster.SETTINGS).awaitCovered(P, A | B));
    assertTrue(lost.get() > 0);
  }

  @Test
  void damagedFilesHarmNeitherABorrowerNorARestart() throws IOException {
    CopyCluster.Holder first = cluster.holder("first", CopyCluster.SETTINGS);
    write(first, List.of(), List.of(), unique(P));
    first.awaitCovered(P, A | B);
    first.askUntil(() -> !filesOf("first", "bookmark").isEmpty());
    Path blob = filesOf("first", ".blob").getFirst();
    Files.write(blob, new byte[(int) Files.size(blob)]);
    assertExact(cluster.holder("second", CopyCluster.SETTINGS).awaitCovered(P, A | B));
    first.stop();
    assertExact(cluster.holder("first", CopyCluster.SETTINGS).awaitCovered(P, A | B));
  }

  @Test
  void aCopyIsBuiltAndLentWithNoDisk() throws IOException {
    for (String name : CopyCluster.GATEWAYS) {
      Files.createFile(cluster.folder.resolve(name));
    }
    CopyCluster.Holder first = cluster.holder("first", CopyCluster.SETTINGS);
    write(first, List.of(), List.of(), unique(P));
    assertExact(first.awaitCovered(P, A | B));
    cluster.refuseSegments("a", "b");
    assertExact(cluster.holder("second", CopyCluster.SETTINGS).awaitCovered(P, A | B));
  }

  private List<Path> filesOf(String holder, String ending) {
    try (Stream<Path> files = Files.walk(cluster.folder.resolve(holder))) {
      return files.filter(file -> file.toString().endsWith(ending)).toList();
    } catch (IOException | UncheckedIOException changing) {
      return List.of();
    }
  }

  @Test
  void aWornCopyServesUntilItsSuccessorDoesAndStaysWhileAStoreIsDown() {
    CopyCluster.Holder holder = cluster.holder("first", CopyCluster.SETTINGS);
    write(holder, List.of(), List.of(), draw(200));
    holder.awaitCovered(P, A | B);
    cluster.refuseSegments("b");
    write(holder, List.of(), List.of(), wearingTexts());
    holder.askUntil(() -> holder.copies.status().building() != null);
    holder.askUntil(() -> holder.copies.status().building() == null);
    assertEquals(1, holder.copies.status().builds());

    cluster.refuseSegments();
    holder.askUntil(
        () -> {
          assertEquals(A | B, holder.copies.at(holder.snapshot()).coverage().stores(P) & (A | B));
          return holder.copies.status().builds() == 2;
        });
    assertExact(holder.copies.at(holder.snapshot()));
  }

  private List<Quad> wearingTexts() {
    return Stream.generate(() -> new BigInteger(1 << 16, random).toString(32))
        .map(text -> new Quad(P, P, Term.string(text), GRAPHS.getFirst()))
        .limit(700)
        .toList();
  }

  @Test
  void aSuccessorThatMissedALoadWaitsUntilItHasIt() {
    CopyCluster.Holder holder = cluster.holder("first", CopyCluster.SETTINGS);
    write(holder, List.of(), List.of(), draw(200));
    holder.awaitCovered(P, A | B);
    write(holder, List.of(), List.of(), wearingTexts());

    CompletableFuture<?> loads =
        CompletableFuture.runAsync(
            () -> {
              while (holder.copies.status().builds() == 1) {
                write(holder, List.of(), List.of(), draw(LOADED));
                Fiber.sleepNanos(random.nextLong(4 * Copy.HANDOVER_NANOS));
              }
            },
            Thread::startVirtualThread);
    holder.askUntil(
        () -> {
          assertEquals(A | B, holder.copies.at(holder.snapshot()).coverage().stores(P) & (A | B));
          return loads.isDone();
        });
    loads.join();
    assertExact(holder.copies.at(holder.snapshot()));
  }

  @Test
  void aWornCopyIsNotReplacedByAPeersThatIsAsWorn() {
    CopyCluster.Holder first = cluster.holder("first", CopyCluster.SETTINGS);
    write(first, List.of(), List.of(), draw(200));
    first.awaitCovered(P, A | B);
    // It has no room for a successor, so its copy stays worn.
    CopyCluster.Holder second = cluster.holder("second", new CopySettings(16 << 20, Set.of()));
    second.awaitCovered(P, A | B);
    write(first, List.of(), List.of(), wearingTexts());

    assertReplacedOnce(first);
  }

  private void assertReplacedOnce(CopyCluster.Holder first) {
    first.askUntil(() -> first.copies.status().builds() >= 2);

    // A copy that was still worn would be replaced again within a second or two.
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
    first.askUntil(() -> System.nanoTime() - end > 0);

    assertEquals(2, first.copies.status().builds());
    assertExact(first.awaitCovered(P, A | B));
  }

  @Test
  void aGatewayIsToldOfALoadIntoShardsThatItHasNotHeardOf() {
    List<Network> networks = new ArrayList<>();
    cluster.toPeers =
        network -> {
          networks.add(network);
          return network;
        };
    CopyCluster.Holder first = cluster.holder("first", CopySettings.NONE);
    write(first, List.of(), List.of(), draw(200));
    cluster.holder("second", CopyCluster.SETTINGS).awaitCovered(P, A | B);
    first.ledger.amend(new LayoutChange.SplitShard(0)).join();
    int shard = first.snapshot().layout().shards().getLast().id();
    byte[] load =
        ShardBatch.encode(
            List.of(new ShardBatch(shard, new WritePart(new byte[0], List.of(), List.of()))));
    byte[] notice = new Encoder().number(LoadNotices.EXPECT).bytes(load).toBytes();
    assertDoesNotThrow(
        () -> networks.getFirst().call("second", Service.COPY, notice, 60_000).join());
  }

  @Test
  void aLoadThatIsSlowToCommitWearsOutOnlyOneCopy() {
    // The writer waits for its notice to a gateway, after its own copy has taken the load in.
    LocalNetworks.Filter slow =
        (node, service, request) -> {
          if (node.equals("second")
              && service == Service.COPY
              && new Decoder(request).natural() == LoadNotices.EXPECT) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(4));
          }
          return true;
        };
    cluster.toPeers = network -> LocalNetworks.filtered(network, slow);
    CopyCluster.Holder first = cluster.holder("first", CopyCluster.SETTINGS);
    write(first, List.of(), List.of(), draw(200));
    first.awaitCovered(P, A | B);
    write(first, List.of(), List.of(), wearingTexts());
    assertReplacedOnce(first);
  }

  @Test
  void aLoadThatNeverCommitsDoesNotHideTheWearOfLaterOnes() {
    CopyCluster.Holder holder = cluster.holder("first", CopyCluster.SETTINGS);
    write(holder, List.of(), List.of(), draw(200));
    holder.awaitCovered(P, A | B);
    stageALoadThatNeverCommits(holder);
    write(holder, List.of(), List.of(), wearingTexts());

    assertTimeoutPreemptively(Duration.ofSeconds(45), () -> assertReplacedOnce(holder));
  }

  /** It repeats the notice of one that has committed. */
  private void stageALoadThatNeverCommits(CopyCluster.Holder holder) {
    List<ShardBatch> loaded = new CopyOnWriteArrayList<>();
    holder.ledger.listen(
        new CommitListener() {
          @Override
          public void changed(Change change, Catalog after) {
            if (change instanceof CommitRecord record && loaded.isEmpty()) {
              loaded.addAll(ShardBatch.decode(record.carried()));
            }
          }

          @Override
          public void jumped(Catalog to) {}
        });
    write(holder, List.of(), List.of(), unique(P));
    holder.awaitCovered(P, A | B);
    holder.copies.holders().expect(loaded, Long.MAX_VALUE).join();
  }

  @Test
  void aRestartedGatewayTakesUpItsCopyAndTheCommitsThatItMissed() {
    CopyCluster.Holder writer = cluster.holder("writer", CopySettings.NONE);
    CopyCluster.Holder before = cluster.holder("first", CopyCluster.SETTINGS);
    write(writer, List.of(), List.of(), draw(2_000));
    before.awaitCovered(P, A | B);
    write(before, List.of(), draw(100), draw(100));
    before.awaitCovered(P, A | B);
    before.stop();
    write(writer, List.of(GRAPHS.getLast()), draw(500), draw(500));
    cluster.refuseSegments("a", "b");

    assertExact(cluster.holder("first", CopyCluster.SETTINGS).awaitCovered(P, A | B));
  }

  @Test
  void soDoesOneThatStoppedJustAfterItsFirstBuildAndMissedALoad() {
    CopyCluster.Holder writer = cluster.holder("writer", CopySettings.NONE);
    CopyCluster.Holder before = cluster.holder("first", CopyCluster.SETTINGS);
    write(writer, List.of(), List.of(), draw(2_000));
    before.awaitCovered(P, A | B);
    before.stop();
    List<Path> saved = filesOf("first", "bookmark");
    write(writer, List.of(), List.of(), draw(LOADED));

    CopyCluster.Holder after = cluster.holder("first", CopyCluster.SETTINGS);
    assertExact(after.awaitCovered(P, A | B));
    assertEquals(1, after.copies.status().builds());
    assertTrue(Files.exists(saved.getFirst()));
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 2_000})
  void aCopyOfAClusterThatWasEmptiedAndFilledAgainIsNotTakenUp(int quads, @TempDir Path other)
      throws Exception {
    try (CopyCluster earlier = new CopyCluster(other)) {
      CopyCluster.Holder holder = earlier.holder("first", CopyCluster.SETTINGS);
      holder.writer.write(Write.of(List.of(), List.of(), draw(quads))).join();
      holder.awaitCovered(P, A | B);
    }
    write(cluster.holder("second", CopyCluster.SETTINGS), List.of(), List.of(), draw(quads));
    Files.move(other.resolve("first"), cluster.folder.resolve("first"));

    assertExact(cluster.holder("first", CopyCluster.SETTINGS).awaitCovered(P, A | B));
  }

  @Test
  void aCopyOnDiskIsDroppedIfItsStoreMayNoLongerBeCopied() {
    CopyCluster.Holder before = cluster.holder("first", CopyCluster.SETTINGS);
    write(before, List.of(), List.of(), draw(200));
    before.awaitCovered(P, A | B);
    before.stop();

    ServingCopy.State state =
        cluster.holder("first", new CopySettings(64 << 20, Set.of("a"))).awaitCovered(P, B);

    assertEquals(held(P, B), CopyCluster.quads(state, P));
  }

  @Test
  void aStoreThatLendsNoSegmentsIsUncoveredAloneAndUntilItDoes() {
    CopyCluster.Holder holder = cluster.holder("first", CopyCluster.SETTINGS);
    write(holder, List.of(), List.of(), draw(200));
    cluster.refuseSegments("a");

    assertEquals(0, holder.awaitCovered(P, B).coverage().stores(P) & A);
    write(holder, List.of(), draw(200), draw(200));
    assertExact(holder.awaitCovered(P, B));
    cluster.refuseSegments();
    assertExact(holder.awaitCovered(P, A | B));
  }

  @Test
  void aStoreThatCannotCatchUpIsFetchedAgainWhileAnotherIsDown() {
    CopyCluster.Holder holder = cluster.holder("first", CopyCluster.SETTINGS);
    write(holder, List.of(), List.of(), draw(200));
    holder.awaitCovered(P, A | B);
    cluster.refuseSegments("b");
    // A copy that misses a split cannot catch up.
    holder.missing(
        () -> {
          Quad quad = new Quad(P, P, P, GRAPHS.getFirst());
          write(holder, List.of(), List.of(), List.of(quad));
          holder.ledger.amend(new LayoutChange.SplitShard(0)).join();
          holder.ledger.amend(new LayoutChange.SplitShard(1)).join();
        });

    ServingCopy.State state = holder.copies.at(holder.snapshot());
    assertEquals(B, state.coverage().stores(P) & B);
    assertExact(state);
    assertExact(holder.awaitCovered(P, A | B));
    assertEquals(1, holder.copies.status().builds());
  }

  @Test
  void aCopyChangesItsScopeInPlaceAndCoversWhatItKeepsThroughout() {
    CopyCluster.Holder writer = cluster.holder("writer", CopyCluster.SETTINGS);
    write(writer, List.of(), List.of(), draw(LOADED));
    AtomicReference<CopyScope> scope = new AtomicReference<>(new CopyScope(0, Map.of(P, A | B)));
    CopyCluster.Holder holder = cluster.holder("holder", CopyCluster.SETTINGS, scope::get);
    holder.awaitCovered(P, A | B);
    Term q = PREDICATES.get(1);
    Term r = PREDICATES.get(2);
    List<CopyScope> scopes =
        List.of(
            new CopyScope(0, Map.of(P, A | B, q, A | B)),
            new CopyScope(0, Map.of(P, A | B, q, B, r, A)),
            CopyScope.whole(A | B),
            new CopyScope(B, Map.of(P, A)));
    for (CopyScope next : scopes) {
      scope.set(next);
      while (!holder.copies.status().scope().equals(next)) {
        write(writer, List.of(), draw(20), draw(20));
        ServingCopy.State state = holder.copies.at(holder.snapshot());
        assertEquals(A | B, state.coverage().stores(P) & (A | B));
        assertExact(state);
      }
      for (Term predicate : PREDICATES) {
        long stores = next.stores(predicate);
        assertExact(holder.awaitCovered(predicate, stores));
        // The rows that it no longer follows go.
        holder.askUntil(
            () ->
                held(predicate, stores)
                    .equals(CopyCluster.quads(holder.awaitCovered(predicate, stores), predicate)));
      }
    }
    assertEquals(1, holder.copies.status().builds());
  }

  @Test
  void itStaysExactIfClearsAndLoadsComeWhileItsScopeChanges() {
    CopyCluster.Holder writer = cluster.holder("first", CopyCluster.SETTINGS);
    AtomicReference<CopyScope> scope = new AtomicReference<>(new CopyScope(0, Map.of(P, A)));
    CopyCluster.Holder holder = cluster.holder("second", CopyCluster.SETTINGS, scope::get);
    write(writer, List.of(), List.of(), draw(LOADED));
    holder.awaitCovered(P, A);
    for (int round = 0; round < 4; round++) {
      CopyScope next =
          new CopyScope(
              random.nextInt(3) / 2,
              Map.of(P, A | B, PREDICATES.get(1 + round % 2), 1L + random.nextInt(3)));
      // Commits land between the version that is fetched and the time that it is applied.
      Semaphore pause = cluster.pauseLending();
      scope.set(next);
      for (int commits = 0; !holder.copies.status().scope().equals(next); commits++) {
        if (pause.hasQueuedThreads()) {
          change(writer);
          write(
              writer,
              round % 2 == 0 ? List.of() : List.of(GRAPHS.get(commits % 3)),
              draw(30),
              draw(30));
          change(writer);
          pause.release();
        }
        assertExact(holder.copies.at(holder.snapshot()));
      }
      pause.release(1_000);
      PREDICATES.forEach(
          predicate -> assertExact(holder.awaitCovered(predicate, next.stores(predicate))));
    }
    assertEquals(1, holder.copies.status().builds());
  }

  @Test
  void aCopyThatIsNineTenthsFullFollowsTwoLoadsAndAReplacement() {
    followLoadsWhenNearlyFull(step -> step * 7 * LOADED);
  }

  @Test
  void andAlsoIfTheLoadsHaveNewTerms() {
    followLoadsWhenNearlyFull(step -> (22 + step) * LOADED);
  }

  private void followLoadsWhenNearlyFull(IntUnaryOperator firstOfLoad) {
    CopyCluster.Holder writer = cluster.holder("writer", CopyCluster.SETTINGS);
    List<Quad> inA = distinct(0, 20 * LOADED, GRAPHS.getFirst());
    write(writer, List.of(), List.of(), inA);
    write(writer, List.of(), List.of(), distinct(20 * LOADED, LOADED, GRAPHS.get(1)));
    writer.awaitCovered(P, A | B);
    CopySettings tight = new CopySettings(writer.copies.status().bytes() * 10 / 9, Set.of());
    CopyCluster.Holder holder = cluster.holder("first", tight, () -> CopyScope.whole(A | B));
    holder.awaitCovered(P, A | B);

    for (int step = 0; step < 3; step++) {
      holder.copies.at(holder.snapshot());
      write(
          holder,
          step < 2 ? List.of() : List.of(GRAPHS.getFirst()),
          List.of(),
          step < 2
              ? distinct(firstOfLoad.applyAsInt(step), LOADED, GRAPHS.getFirst())
              : inA.subList(100, inA.size()));
      ServingCopy.State state = holder.copies.at(holder.snapshot());
      assertEquals(A | B, state.coverage().stores(P), "after step " + step);
      assertExact(state);
    }
    holder.askUntil(() -> holder.copies.status().bytes() <= tight.limitBytes());
    assertExact(holder.copies.at(holder.snapshot()));
    assertEquals(A | B, holder.copies.at(holder.snapshot()).coverage().stores(P));
    assertEquals(1, holder.copies.status().builds());
  }

  /** Otherwise it catches up one load at a time, which can take longer than a new build. */
  @Test
  void anIdleGatewayTakesInALoadBeforeItsCommit() {
    AtomicInteger fetches = new AtomicInteger();
    cluster.toPeers =
        network ->
            LocalNetworks.filtered(
                network,
                (_, service, _) -> {
                  fetches.addAndGet(service == Service.SEGMENTS ? 1 : 0);
                  return true;
                });
    CopyCluster.Holder holder = cluster.holder("first", CopyCluster.SETTINGS);
    write(holder, List.of(), List.of(), draw(50));
    holder.awaitCovered(P, A | B);
    holder.askUntil(holder.copies::isWanted);
    while (holder.copies.isWanted()) {
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(50));
    }
    // While it hears of no commit, only the load's notice can make it fetch.
    holder.missing(
        () -> {
          fetches.set(0);
          write(holder, List.of(), List.of(), unique(P));
          assertTrue(fetches.get() > 0, "it fetched none of the load's files");
        });
  }

  @Test
  void aSlowReaderNeitherEndsNorDoublesACopyThatIsNearlyFull() {
    CopyCluster.Holder writer = cluster.holder("writer", CopyCluster.SETTINGS);
    write(writer, List.of(), List.of(), distinct(0, 20 * LOADED, GRAPHS.getFirst()));
    write(writer, List.of(), List.of(), distinct(20 * LOADED, LOADED, GRAPHS.get(1)));
    writer.awaitCovered(P, A | B);
    long limit = writer.copies.status().bytes() * 10 / 9;
    AtomicInteger reviews = new AtomicInteger();
    CopyCluster.Holder holder =
        cluster.holder(
            "first",
            new CopySettings(limit, Set.of()),
            () -> {
              reviews.incrementAndGet();
              return CopyScope.whole(A | B);
            });
    holder.awaitCovered(P, A | B);
    // The marks of two loads put the copy over its limit, so all its chunks are folded.
    write(holder, List.of(), List.of(), distinct(0, LOADED, GRAPHS.getFirst()));
    write(holder, List.of(), List.of(), distinct(7 * LOADED, LOADED, GRAPHS.getFirst()));
    try (ShardView _ = holder.awaitCovered(P, A | B).open(-1L)) {
      int before = reviews.get();
      holder.askUntil(() -> reviews.get() > before + 3);
      long bytes = holder.copies.status().bytes();
      assertTrue(bytes > 0 && bytes < limit * 3 / 2, bytes + " bytes for a limit of " + limit);
    }
    holder.askUntil(() -> holder.copies.status().bytes() <= limit);
    assertExact(holder.awaitCovered(P, A | B));
    assertEquals(1, holder.copies.status().builds());
  }

  @Test
  void loadsBesideASlowReaderTakeACopyAtMostATenthOverItsLimit() {
    CopyCluster.Holder writer = cluster.holder("writer", CopyCluster.SETTINGS);
    write(writer, List.of(), List.of(), distinct(0, 20 * LOADED, GRAPHS.getFirst()));
    writer.awaitCovered(P, A | B);
    long limit = writer.copies.status().bytes() * 10 / 9;
    AtomicInteger reviews = new AtomicInteger();
    CopyCluster.Holder holder =
        cluster.holder(
            "first",
            new CopySettings(limit, Set.of()),
            () -> {
              reviews.incrementAndGet();
              return CopyScope.whole(A | B);
            });
    try (ShardView _ = holder.awaitCovered(P, A | B).open(-1L)) {
      for (int load = 0; load < 4; load++) {
        write(holder, List.of(), List.of(), distinct(5 * load * LOADED, LOADED, GRAPHS.getFirst()));
        assertStaysWithinSlack(holder, limit, reviews);
      }
    }
  }

  @Test
  void andSoDoesAChangeOfItsScope() {
    CopyCluster.Holder writer = cluster.holder("writer", CopyCluster.SETTINGS);
    for (Term graph : GRAPHS.subList(0, 2)) {
      write(writer, List.of(), List.of(), distinct(0, 10 * LOADED, graph));
    }
    writer.awaitCovered(P, A | B);
    long limit = writer.copies.status().bytes() * 10 / 9;
    AtomicReference<CopyScope> scope = new AtomicReference<>(CopyScope.whole(A | B));
    AtomicInteger reviews = new AtomicInteger();
    CopyCluster.Holder holder =
        cluster.holder(
            "first",
            new CopySettings(limit, Set.of()),
            () -> {
              reviews.incrementAndGet();
              return scope.get();
            });
    try (ShardView _ = holder.awaitCovered(P, A | B).open(-1L)) {
      scope.set(CopyScope.whole(A));
      holder.askUntil(() -> holder.copies.status().scope().equals(scope.get()));
      assertStaysWithinSlack(holder, limit, reviews);
      assertExact(holder.awaitCovered(P, A));

      // The rows that still wait to be dropped must not come back with their store.
      write(holder, List.of(), held(P, B).stream().limit(50).toList(), List.of());
      scope.set(CopyScope.whole(A | B));
    }
    assertExact(holder.awaitCovered(P, A | B));
  }

  private static void assertStaysWithinSlack(
      CopyCluster.Holder holder, long limit, AtomicInteger reviews) {
    long allowed = limit + limit / CopySettings.LIMIT_PER_SLACK;
    int before = reviews.get();
    holder.askUntil(
        () -> {
          long bytes = holder.copies.status().bytes();
          assertTrue(bytes <= allowed, bytes + " bytes for a limit of " + limit);
          return reviews.get() > before + 2;
        });
  }

  private List<Quad> distinct(int first, int count, Term graph) {
    return IntStream.range(first, first + count)
        .mapToObj(
            i ->
                new Quad(
                    Term.iri("urn:s:" + i / 4),
                    PREDICATES.get(i % 3),
                    Term.iri("urn:s:" + random.nextInt(5 * LOADED)),
                    graph))
        .toList();
  }

  @Test
  void aStoreThatMayNotBeCopiedIsNeitherHeldNorSentThroughTheLedger() {
    CopyCluster.Holder holder = cluster.holder("first", new CopySettings(64 << 20, Set.of("a")));
    write(holder, List.of(), List.of(), draw(200));
    holder.awaitCovered(P, B);
    List<Integer> carried = new CopyOnWriteArrayList<>();
    holder.ledger.listen(
        new CommitListener() {
          @Override
          public void changed(dev.hindsight.catalog.Change change, Catalog after) {
            if (change instanceof CommitRecord record) {
              ShardBatch.decode(record.carried())
                  .forEach(part -> carried.add(after.layout().shard(part.shard()).store()));
            }
          }

          @Override
          public void jumped(Catalog to) {}
        });
    write(holder, List.of(), List.of(), draw(50));
    ServingCopy.State state = holder.awaitCovered(P, B);

    assertEquals(List.of(1), carried);
    assertEquals(0, state.coverage().stores(P) & A);
    assertEquals(held(P, B), CopyCluster.quads(state, P));
  }

  @Test
  void aCopyServesUntilItHasASuccessorWhichWaitsForItsMemory() {
    // Its terms would stay if its tables were dropped, and leave no room for the next scope.
    Term q = PREDICATES.get(1);
    CopyScope first = new CopyScope(0, Map.of(q, A | B));
    CopyCluster.Holder writer = cluster.holder("writer", first);
    write(writer, List.of(), List.of(), unique(P));
    write(writer, List.of(), List.of(), unique(q));
    writer.awaitCovered(q, A | B);
    CopySettings tight = new CopySettings(writer.copies.status().bytes() * 5 / 4, Set.of());
    AtomicReference<CopyScope> scope = new AtomicReference<>(first);
    AtomicInteger reviews = new AtomicInteger();
    CopyCluster.Holder holder =
        cluster.holder(
            "holder",
            tight,
            () -> {
              reviews.incrementAndGet();
              return scope.get();
            });
    holder.awaitCovered(q, A | B);

    scope.set(CopyScope.NOTHING);
    int before = reviews.get();
    holder.askUntil(() -> reviews.get() > before + 1);
    ServingCopy.State old = holder.copies.at(holder.snapshot());
    assertEquals(A | B, old.coverage().stores(q));

    try (ShardView _ = old.open(-1L)) {
      scope.set(new CopyScope(0, Map.of(P, A | B)));
      holder.askUntil(() -> holder.copies.status().bytes() == 0);
      int retired = reviews.get();
      holder.askUntil(() -> reviews.get() > retired);
      assertEquals(1, holder.copies.status().builds());
    }
    assertExact(holder.awaitCovered(P, A | B));
  }

  @Test
  void aCopyWithNoRoomForALoadSaysThatItsScopeIsOutgrownUntilItHasAnother() {
    CopyScope wide = CopyScope.whole(A | B);
    AtomicReference<CopyScope> scope = new AtomicReference<>(wide);
    CopySettings tight = new CopySettings(128 << 10, Set.of());
    CopyCluster.Holder holder = cluster.holder("holder", tight, scope::get);
    write(holder, List.of(), List.of(), draw(50));
    holder.askUntil(() -> holder.copies.status().bytes() > 0);
    assertEquals(CopyScope.NOTHING, holder.copies.status().outgrown());

    write(holder, List.of(), List.of(), unique(PREDICATES.getLast()));
    holder.askUntil(() -> holder.copies.status().outgrown().equals(wide));
    assertEquals(wide, holder.copies.status().scope(), "the old copy serves what it can");

    scope.set(new CopyScope(0, Map.of(P, A | B)));
    holder.askUntil(() -> holder.copies.status().scope().equals(scope.get()));
    assertEquals(CopyScope.NOTHING, holder.copies.status().outgrown());
    assertExact(holder.awaitCovered(P, A | B));
  }

  @Test
  void loadsThatItCannotApplyKeepNoCopyOverItsLimit() {
    long limit = 4 << 20;
    AtomicInteger reviews = new AtomicInteger();
    CopyCluster.Holder holder =
        cluster.holder(
            "first",
            new CopySettings(limit, Set.of()),
            () -> {
              reviews.incrementAndGet();
              return CopyScope.whole(A | B);
            });
    write(holder, List.of(), List.of(), draw(50));
    holder.awaitCovered(P, A | B);
    // One that is ready, in a store that then lags, and one that fails.
    stageALoadThatNeverCommits(holder);
    cluster.refuseSegments("a");
    holder.missing(
        () -> {
          write(holder, List.of(), List.of(), draw(50));
          holder.ledger.amend(new LayoutChange.SplitShard(1)).join();
        });
    WritePart missing =
        new WritePart(new byte[3], List.of(), List.of(SegmentFile.sound(1, 0, 1_000)));
    holder.copies.holders().expect(List.of(new ShardBatch(0, missing)), Long.MAX_VALUE).join();
    assertTrue(holder.copies.status().bytes() > 0);

    while (holder.copies.status().bytes() > 0) {
      write(holder, List.of(), List.of(), noise(GRAPHS.get(1), 5));
      int before = reviews.get();
      holder.copies.at(holder.snapshot());
      holder.askUntil(
          () -> {
            assertTrue(reviews.get() < before + 15, "it stays over its limit");
            return holder.copies.status().bytes() <= limit;
          });
    }
  }

  private List<Quad> noise(Term graph, int count) {
    return Stream.generate(() -> new String(random.ints(8_000, '0', 'z').toArray(), 0, 8_000))
        .map(text -> new Quad(graph, P, Term.string(text), graph))
        .limit(count)
        .toList();
  }

  private List<Quad> unique(Term predicate) {
    return Stream.generate(() -> Term.iri("urn:" + new UUID(random.nextLong(), random.nextLong())))
        .map(node -> new Quad(node, predicate, node, GRAPHS.getFirst()))
        .limit(LOADED)
        .toList();
  }

  private void change(CopyCluster.Holder through) {
    int size = new int[] {1, 3, 3, 10, 40, 40, PULLED, LOADED}[random.nextInt(8)];
    int deleted = random.nextInt(size + 1);
    write(
        through,
        random.nextInt(8) == 0 ? List.of(GRAPHS.get(random.nextInt(GRAPHS.size()))) : List.of(),
        draw(deleted),
        draw(size - deleted));
  }

  private void write(
      CopyCluster.Holder through, List<Term> cleared, List<Quad> deletes, List<Quad> inserts) {
    through.writer.write(Write.of(cleared, deletes, inserts)).join();
    model.removeIf(quad -> cleared.contains(quad.graph()));
    deletes.forEach(model::remove);
    model.addAll(inserts);
  }

  /** From few enough terms that deletes hit, and that stores hold the same triples. */
  private List<Quad> draw(int count) {
    return Stream.generate(
            () ->
                new Quad(
                    Term.iri("urn:a-subject-with-a-long-name:" + random.nextInt(2_000)),
                    PREDICATES.get(random.nextInt(PREDICATES.size())),
                    Term.integer(random.nextInt(2)),
                    GRAPHS.get(random.nextInt(GRAPHS.size()))))
        .limit(count)
        .toList();
  }

  private static long storeOf(Quad quad) {
    return quad.graph().equals(GRAPHS.get(1)) ? B : A;
  }

  private Set<Quad> held(Term predicate, long stores) {
    return model.stream()
        .filter(quad -> quad.predicate().equals(predicate) && (storeOf(quad) & stores) != 0)
        .collect(Collectors.toSet());
  }

  private void assertExact(ServingCopy.State state) {
    for (Term predicate : PREDICATES) {
      long covered = state.coverage().stores(predicate) & (A | B);
      if (covered != 0) {
        Set<Quad> shown = CopyCluster.quads(state, predicate);
        shown.removeIf(quad -> (storeOf(quad) & covered) == 0);
        assertEquals(held(predicate, covered), shown);
      }
    }
  }

  @Test
  void noCopyIsSavedThatCouldFillTheDisk(@TempDir Path disk) throws IOException {
    CopyCluster.Holder writer = cluster.holder("writer", CopyCluster.SETTINGS);
    write(writer, List.of(), List.of(), draw(1));
    Copy copy = new Copy(CopyScope.NOTHING, disk.resolve("copy"), writer.snapshot(), () -> {});
    try (CompactStore tables = CompactStore.build(List.of(), Workers.CALLER)) {
      tables.apply(0, ShardChange.of(List.of(), List.of(), unique(P)), null);
      copy.open(tables);
      copy.files.save(Long.MAX_VALUE);
      assertNotNull(CopyManifest.read(copy.folder));
      long bytes = CopyFiles.bytesIn(copy.folder);
      for (long free : new long[] {bytes / 2, bytes / 2 * 3}) {
        copy.files.outdate(() -> {});
        copy.files.save(free);
        assertFalse(Files.exists(copy.folder));
      }
      copy.files.save(3 * bytes);
      assertNotNull(CopyManifest.read(copy.folder));
    }
  }
}
