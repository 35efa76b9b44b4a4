package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.KeyRange;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.copy.parts.StoreTables;
import dev.hindsight.copy.parts.TableRequest;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.Write;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real writers, replicas and a ledger. What a part's tables show must equal a plain model. */
@Timeout(180)
class StoreTablesTest {
  private static final Term P = Term.iri("urn:p");
  private static final List<Term> GRAPHS =
      List.of(Term.iri("urn:store:a"), Term.iri("urn:other"), Term.iri("urn:store:b"));
  private static final StorePart WHOLE = new StorePart(0, KeyRange.ALL);
  private static final StorePart HALF = new StorePart(0, new KeyRange(0, Shard.KEY_COUNT / 2));

  /** Past what a record carries, and past what travels without files. */
  private static final int PULLED = 6_000;

  private static final int LOADED = 10_500;

  /** A version, and the quads that store a had then. */
  private record Moment(Catalog catalog, Set<Quad> quads) {}

  private final CopyCluster cluster;
  private final Set<Quad> model = new HashSet<>();
  private final Random random = new Random(Long.getLong("seed", 1));
  private CopyCluster.Holder gateway;

  StoreTablesTest(@TempDir Path folder) {
    cluster = new CopyCluster(folder);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tablesAreExactOrRefuseThroughEveryKindOfChange(boolean confined) {
    gateway = cluster.holder("first", new CopySettings(1 << 20, confined ? Set.of("a") : Set.of()));
    StoreTables tables = cluster.tables("a");
    write(List.of(), 0, LOADED);
    place("a", WHOLE, HALF);
    List<Moment> moments = new ArrayList<>();
    for (int step = 0; step < Integer.getInteger("steps", 30); step++) {
      if (step == 12) {
        gateway.ledger.amend(new LayoutChange.SplitShard(0)).join();
      } else {
        int size = new int[] {1, 3, 3, 10, 40, 40, PULLED, LOADED}[random.nextInt(8)];
        int deleted = random.nextInt(size + 1);
        write(random.nextInt(8) == 0 ? List.of(GRAPHS.get(1)) : List.of(), deleted, size - deleted);
      }
      moments.add(now());
      for (StorePart part : List.of(WHOLE, HALF)) {
        shows(tables, part, moments.getLast());
        shows(tables, part, moments.get(random.nextInt(moments.size())));
        if (step % 3 == 0) {
          await(tables, part, now());
        }
      }
    }
  }

  /** The feed does not carry them, so each is applied after versions have passed it. */
  @Test
  void aConfinedStoresCommitsAreEachServedAtTheirOwnVersions() {
    gateway = cluster.holder("first", new CopySettings(1 << 20, Set.of("a")));
    StoreTables tables = cluster.tables("a");
    write(List.of(), 0, 50);
    place("a", WHOLE);
    await(tables, WHOLE, now());

    List<Moment> moments = new ArrayList<>();
    for (int step = 0; step < 5; step++) {
      write(List.of(), 2, 8);
      moments.add(now());
    }
    await(tables, WHOLE, moments.getLast());
    moments.forEach(moment -> assertTrue(shows(tables, WHOLE, moment)));
  }

  @Test
  void aLoadIsTakenInBeforeItCommits() {
    gateway = cluster.holder("first", CopyCluster.SETTINGS);
    StoreTables tables = cluster.tables("guest");
    write(List.of(), 0, 50);
    place("guest", HALF);
    await(tables, HALF, now());

    write(List.of(), 0, 2 * LOADED);
    cluster.catchUp("guest");

    assertTrue(shows(tables, HALF, now()));
  }

  @Test
  void aFurtherHolderTakesTheTablesFromAPeer() {
    gateway = cluster.holder("first", CopyCluster.SETTINGS);
    StoreTables first = cluster.tables("a");
    StoreTables second = cluster.tables("guest");
    write(List.of(), 0, LOADED);
    place("a", HALF);
    await(first, HALF, now());

    cluster.refuseSegments("a");
    gateway
        .ledger
        .amend(
            PartPlacement.setting(
                0, List.of(new PartPlacement(HALF, List.of("a"), List.of("guest")))))
        .join();
    write(List.of(), 5, 5);

    await(second, HALF, now());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, Integer.MAX_VALUE})
  void holdersShareTheBuildOfALargePartWhichOutlastsAHelperThatFails(int tasksBeforeFailing) {
    gateway = cluster.holder("first", CopyCluster.SETTINGS);
    AtomicInteger asked = new AtomicInteger();
    LocalNetworks.Filter failing =
        (_, service, request) -> {
          if (service == Service.TABLES
              && isTask(new Decoder(request))
              && asked.getAndIncrement() >= tasksBeforeFailing) {
            throw new HindsightException(ErrorCode.NODE_UNREACHABLE, "it has died");
          }
          return true;
        };
    cluster.toPeers = network -> LocalNetworks.filtered(network, failing);
    StoreTables first = cluster.tables("a");
    StoreTables second = cluster.tables("guest");
    List<Quad> quads =
        IntStream.range(0, 150_000)
            .mapToObj(
                i ->
                    new Quad(
                        Term.iri("urn:" + random.nextLong()),
                        P,
                        Term.integer(i),
                        GRAPHS.getFirst()))
            .toList();
    gateway.writer.write(Write.of(List.of(), List.of(), quads)).join();
    model.addAll(quads);
    PartPlacement both = new PartPlacement(WHOLE, List.of("a"), List.of("guest"));
    gateway.ledger.amend(PartPlacement.setting(0, List.of(both))).join();

    await(first, WHOLE, now());
    await(second, WHOLE, now());
    assertTrue(asked.get() > 0, "no task was shared");
  }

  private static boolean isTask(Decoder request) {
    if (request.oneOf(TableRequest.values()) != TableRequest.TO_PART) {
      return false;
    }
    assertEquals(
        WHOLE, new StorePart(request.natural(), new KeyRange(request.number(), request.number())));
    return new Decoder(request.bytes()).natural() == BuildHelpService.TASK;
  }

  @Test
  void aNodeOfAnotherStoreGivesUpTablesOnceTheirStoreIsConfined() {
    gateway = cluster.holder("first", CopyCluster.SETTINGS);
    StoreTables guest = cluster.tables("guest");
    write(List.of(), 0, 50);
    place("guest", WHOLE);
    await(guest, WHOLE, now());

    gateway.ledger.amend(new Confinement(List.of("a")).asSetting()).join();

    Moment after = now();
    gateway.askUntil(() -> refusal(guest, after).contains("has no tables"));
  }

  @Test
  void aRequestOfAnotherHistoryIsRefused() {
    gateway = cluster.holder("first", CopyCluster.SETTINGS);
    StoreTables tables = cluster.tables("a");
    write(List.of(), 0, 50);
    place("a", WHOLE);
    await(tables, WHOLE, now());
    Catalog catalog = gateway.snapshot();
    List<Shard> shards = WHOLE.shards(catalog.layout());
    long last = StorePart.lastCommit(catalog, shards);
    long history = catalog.timeline().name();

    for (long[] wrong :
        new long[][] {{history + 1, last}, {history, last - 1}, {history, last + 1}}) {
      var view = tables.open(StorePart.number(shards), wrong[0], catalog.version(), wrong[1]);
      assertEquals(
          ErrorCode.NOT_READY,
          assertThrows(HindsightException.class, () -> Fiber.await(view)).code());
    }
  }

  private void place(String node, StorePart... parts) {
    gateway
        .ledger
        .amend(
            PartPlacement.setting(
                0,
                Stream.of(parts)
                    .map(part -> new PartPlacement(part, List.of(node), List.of()))
                    .toList()))
        .join();
  }

  private Moment now() {
    return new Moment(gateway.snapshot(), Set.copyOf(model));
  }

  private void await(StoreTables tables, StorePart part, Moment moment) {
    while (!shows(tables, part, moment)) {
      CopyCluster.pause();
    }
  }

  private static ShardView open(StoreTables tables, StorePart part, Catalog catalog) {
    List<Shard> shards = part.shards(catalog.layout());
    return Fiber.await(
        tables.open(
            StorePart.number(shards),
            catalog.timeline().name(),
            catalog.version(),
            StorePart.lastCommit(catalog, shards)));
  }

  private static String refusal(StoreTables tables, Moment moment) {
    try (ShardView _ = open(tables, WHOLE, moment.catalog)) {
      return "";
    } catch (HindsightException refusal) {
      return refusal.getMessage();
    }
  }

  /** False if they refuse. Otherwise they must show just the part's quads of that moment. */
  private static boolean shows(StoreTables tables, StorePart part, Moment moment) {
    ShardView view;
    try {
      view = open(tables, part, moment.catalog);
    } catch (HindsightException refusal) {
      assertTrue(
          Set.of(ErrorCode.NOT_READY, ErrorCode.VERSION_GONE).contains(refusal.code()),
          refusal::toString);
      return false;
    }
    Layout layout = moment.catalog.layout();
    assertEquals(
        moment.quads.stream()
            .filter(quad -> part.keys().contains(layout.shardFor(0, quad.subject().hash())))
            .collect(Collectors.toSet()),
        CopyCluster.quads(view, P));
    return true;
  }

  private void write(List<Term> cleared, int deleted, int inserted) {
    List<Quad> deletes = draw(deleted);
    List<Quad> inserts = draw(inserted);
    gateway.writer.write(Write.of(cleared, deletes, inserts)).join();
    model.removeIf(quad -> cleared.contains(quad.graph()));
    deletes.forEach(model::remove);
    inserts.stream().filter(quad -> !quad.graph().equals(GRAPHS.getLast())).forEach(model::add);
  }

  /** From few enough terms that deletes hit. A third are of the other store. */
  private List<Quad> draw(int count) {
    return Stream.generate(
            () ->
                new Quad(
                    Term.iri("urn:a-subject-with-a-long-name:" + random.nextInt(4_000)),
                    P,
                    Term.integer(random.nextInt(3)),
                    GRAPHS.get(random.nextInt(3))))
        .limit(count)
        .toList();
  }
}
