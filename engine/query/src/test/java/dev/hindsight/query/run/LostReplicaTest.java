package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.fragment.FragmentRequests.Header;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loses the replica that a result streams from. The other holds the same rows in another order. */
class LostReplicaTest implements Network {
  private static final Term GRAPH = Term.iri("urn:store:s0");

  @TempDir Path folder;
  private TestFederation first;
  private TestFederation second;
  private String reading = "";
  private boolean losesReplicaAfterShortPage;
  private CompletableFuture<?> busy = CompletableFuture.completedFuture(true);
  private Runnable beforeRows = () -> {};

  @BeforeEach
  void open() {
    first = new TestFederation(folder.resolve("a"), 1);
    second = new TestFederation(folder.resolve("b"), 1);
  }

  @AfterEach
  void close() {
    first.close();
    second.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyRowComesOnceThoughReplicasDieOrPauseInTurn(boolean pause) {
    insert(3000);
    for (String text :
        List.of(
            "SELECT * { ?s ?p ?o }", "SELECT ?o { ?s ?p ?o }", "SELECT DISTINCT ?o { ?s ?p ?o }")) {
      assertEquals(counts(first.select(text)), counts(select(text, 64, pause, 5, 200, 1500)), text);
    }
  }

  @Test
  void busyReplicasAreWaitedFor() {
    insert(3);
    busy = new CompletableFuture<>().completeOnTimeout(true, 5, TimeUnit.SECONDS);
    assertEquals(3, select("SELECT * { ?s ?p ?o }", 64, false).size());
  }

  @Test
  void theNotesOfALongResultGoToDisk() {
    insert(100_000);
    String text = "SELECT * { ?s ?p ?o }";
    assertEquals(counts(first.select(text)), counts(select(text, 8192, false, 80_000)));
  }

  /** On a frozen disk, a thread that changes a mapped file would stop the whole process. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void theyAreNeverMapped() {
    insert(100_000);
    List<String> mapped = new ArrayList<>();
    beforeRows =
        () ->
            assertDoesNotThrow(() -> Files.readAllLines(Path.of("/proc/self/maps"))).stream()
                .filter(line -> line.contains("/rows-"))
                .forEach(mapped::add);

    assertEquals(100_000, select("SELECT * { ?s ?p ?o }", 8192, false, 70_000, 90_000).size());
    assertEquals(List.of(), mapped.stream().distinct().toList());
  }

  @Test
  void aLimitStillGetsRowsThatDiffer() {
    insert(3000);
    List<List<Term>> rows = select("SELECT * { ?s ?p ?o } LIMIT 2000", 64, false, 900, 1500);
    assertEquals(2000, rows.size());
    assertEquals(2000, counts(rows).size());
    String sorted = "SELECT ?o { ?s ?p ?o } ORDER BY ?o LIMIT 2000";
    assertEquals(first.select(sorted), select(sorted, 64, false, 900));
  }

  @ParameterizedTest
  @ValueSource(strings = {"}", "} OFFSET 1 LIMIT 2000", "FILTER(RAND() < 2) } LIMIT 2000"})
  void replicasThatDisagreeAreNeverMixed(String ending) {
    first.insert(0, quads(0, 3000));
    second.insert(0, quads(3000, 6000));
    var failure =
        assertThrows(
            HindsightException.class,
            () -> select("SELECT * { ?s ?p ?o " + ending, 64, false, 900));
    assertEquals(ErrorCode.STORE_UNREACHABLE, failure.code());
  }

  @Test
  void rowsFromALostReplicaAreNotCachedOnTheWordOfTheNext() {
    insert(3000);
    Quad other = TestFederation.quad(0, "s", "q", "v");
    first.insert(0, List.of(other));
    second.insert(0, List.of(other));
    Query query =
        first
            .query(
                Queries.parse(
                    "SELECT ?s { ?s <urn:p> ?o OPTIONAL { ?s <urn:x:q> ?v } } LIMIT 10", null))
            .watched();
    losesReplicaAfterShortPage = true;

    assertEquals(10, select(query, 64, false).size());
    assertTrue(requireNonNull(query.footprint()).isTooLarge());
  }

  private void insert(int count) {
    first.insert(0, quads(0, count / 2));
    first.insert(0, quads(count / 2, count));
    second.insert(0, quads(count / 2, count).reversed());
    second.insert(0, quads(0, count / 2).reversed());
  }

  private static List<Quad> quads(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            i -> new Quad(Term.iri("urn:s" + i), Term.iri("urn:p"), Term.integer(i % 700), GRAPH))
        .toList();
  }

  private static Map<List<Term>, Long> counts(List<List<Term>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  /** Streams a result that cannot start again, and swaps the replicas at some numbers of rows. */
  private List<List<Term>> select(String text, int pageRows, boolean pause, Integer... losses) {
    return select(first.query(Queries.parse(text, null)), pageRows, pause, losses);
  }

  private List<List<Term>> select(Query query, int pageRows, boolean pause, Integer... losses) {
    Deque<Integer> due = new ArrayDeque<>(List.of(losses));
    TestFederation.Rows rows = new TestFederation.Rows();
    ResultSink sink =
        new ResultSink() {
          @Override
          public void rows(int[][] columns, int count, Terms terms) {
            beforeRows.run();
            rows.rows(columns, count, terms);
            if (!due.isEmpty() && rows.all.size() >= due.getFirst()) {
              due.remove();
              reviveAll();
              Consumer<String> fault = pause ? replica(reading)::pause : replica(reading)::kill;
              fault.accept(reading);
            }
          }

          @Override
          public boolean reset() {
            return false;
          }
        };
    reviveAll();
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    first.run(
        new QueryEngine(
            this,
            Endpoints.NONE,
            new QueryEngine.Limits(pageRows, pageRows, 1L << 30, 1L << 31, Long.MAX_VALUE),
            folder),
        query,
        new PreparedPlan(blocks, Optimizer.choose(blocks, first.catalog(), 0, Estimates.CATALOG)),
        Double.POSITIVE_INFINITY,
        sink);
    return rows.all;
  }

  private void reviveAll() {
    first.revive("s0-a");
    second.revive("s0-b");
  }

  private TestFederation replica(String node) {
    return node.equals("s0-a") ? first : second;
  }

  @Override
  public String self() {
    return "gateway";
  }

  @Override
  public CompletableFuture<byte[]> call(
      String node, Service service, byte[] request, long timeoutMillis) {
    if (losesReplicaAfterShortPage && service == Service.FRAGMENT) {
      losesReplicaAfterShortPage = false;
      var reply = call(node, service, withShortPage(request), timeoutMillis);
      replica(node).kill(node);
      return reply;
    }
    return replica(node)
        .call(node, service, request, timeoutMillis)
        .thenCombine(busy, (reply, _) -> reply)
        .thenApplyAsync(
            reply -> {
              reading = node;
              return reply;
            },
            first.loops());
  }

  /** Has a first page end after a few rows, as one that is cut by time does. */
  private static byte[] withShortPage(byte[] request) {
    Decoder in = new Decoder(request);
    in.number();
    Header old = Header.read(in);
    int start = old.write(new Encoder()).size();
    Header header =
        new Header(
            old.shard(),
            old.history(),
            old.version(),
            old.lastCommit(),
            3,
            old.quietEntries(),
            old.millisLeft(),
            old.nowMillis(),
            old.footprint(),
            old.computedMuch(),
            old.longClient());
    byte[] head = header.write(new Encoder()).toBytes();
    return ByteBuffer.allocate(head.length + request.length - start)
        .put(head)
        .put(request, start, request.length - start)
        .array();
  }

  @Override
  public void tell(String node, Service service, byte[] request) {
    replica(node).tell(node, service, request);
  }
}
