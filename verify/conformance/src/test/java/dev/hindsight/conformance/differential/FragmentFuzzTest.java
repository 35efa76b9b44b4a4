package dev.hindsight.conformance.differential;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.operators.fragment.FragmentRequests;
import dev.hindsight.operators.fragment.Page;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Damages the requests and pages of random queries. Each must end, in an answer or an error, within
 * bounded memory, and leave the replica giving the same pages for sound requests.
 */
@Timeout(900)
class FragmentFuzzTest {
  private static final int QUERIES_PER_WORLD = 40;
  private static final int MUTANTS_PER_QUERY = 100;
  private static final int PAGES_PER_MUTANT = 8;
  private static final long MAX_ALLOCATED_BYTES = 256 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The federation, with each page passed through a function, and a list of what was opened. */
  private record Tap(TestFederation federation, UnaryOperator<byte[]> pages, List<byte[]> opened)
      implements Network {
    @Override
    public String self() {
      return federation.self();
    }

    @Override
    public CompletableFuture<byte[]> call(
        String node, Service service, byte[] request, long timeoutMillis) {
      if (service == Service.FRAGMENT && request[0] == 0) {
        opened.add(request);
      }
      return federation.call(node, service, request, timeoutMillis).thenApply(pages);
    }

    @Override
    public void tell(String node, Service service, byte[] request) {
      federation.tell(node, service, request);
    }

    @Override
    public void serve(Service service, Handler handler) {
      federation.serve(service, handler);
    }
  }

  @Test
  void damagedMessagesCostOnlyTheirOwnQuery(@TempDir Path folder) {
    int first = Integer.getInteger("seed", 0);
    for (int seed = first; seed < first + Integer.getInteger("worlds", 4); seed++) {
      Random random = new Random(new SplittableRandom(seed).nextLong());
      World world = World.draw(random, seed % 2 == 0);
      try (TestFederation federation =
          new TestFederation(folder.resolve("world-" + seed), 1 + seed / 2 % 2)) {
        federation.insert(0, world.quads());
        for (int i = 0; i < QUERIES_PER_WORLD; i++) {
          RandomQuery.Drawn query = new RandomQuery(random, world).draw();
          if (Specification.answer(world, Queries.parse(query.text(), null)).isPresent()) {
            fuzz(federation, query, random);
          }
        }
      }
    }
  }

  private static void fuzz(TestFederation federation, RandomQuery.Drawn query, Random random) {
    List<byte[]> opened = new ArrayList<>();
    String sound = answer(new Tap(federation, page -> page, opened), query);
    for (int i = 0; i < MUTANTS_PER_QUERY && !opened.isEmpty(); i++) {
      byte[] request = opened.get(random.nextInt(opened.size()));
      byte[] mutant =
          random.nextInt(4) == 0 ? mutated(request, random) : withMutatedPlan(request, random);
      contained(federation, HexFormat.of().formatHex(mutant), () -> drain(federation, mutant));
      if (i % 5 == 0) {
        Tap damaging =
            new Tap(
                federation,
                page -> random.nextBoolean() ? mutated(page, random) : page,
                new ArrayList<>());
        contained(federation, query.text(), () -> answer(damaging, query));
      }
    }
    assertEquals(sound, answer(new Tap(federation, page -> page, opened), query), query.text());
  }

  private static String answer(Tap tap, RandomQuery.Drawn query) {
    return Specification.text(
        tap.federation()
            .select(new QueryEngine(tap, Endpoints.NONE), query.text(), new ArrayList<>()),
        query.ordered());
  }

  private static void drain(TestFederation federation, byte[] open) {
    byte[] request = open;
    for (int pages = 1; ; pages++) {
      byte[] reply = Fiber.await(federation.call("s0-a", Service.FRAGMENT, request, 0));
      if (reply.length == 0 || new Page(reply).isLast()) {
        return;
      }
      long cursor = new Page(reply).cursor();
      request =
          pages < PAGES_PER_MUTANT
              ? FragmentRequests.next(cursor, 1000)
              : FragmentRequests.close(cursor);
    }
  }

  private static void contained(TestFederation federation, String what, Runnable attempt) {
    long before = allocated(federation);
    try {
      attempt.run();
    } catch (HindsightException failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        assertFalse(cause instanceof Error, cause + " for " + what);
      }
    }
    long bytes = allocated(federation) - before;
    assertTrue(bytes < MAX_ALLOCATED_BYTES, bytes + " bytes for " + what);
  }

  private static long allocated(TestFederation federation) {
    return federation
        .loops()
        .submit(THREADS::getCurrentThreadAllocatedBytes)
        .syncUninterruptibly()
        .getNow();
  }

  /** Under a new name, or the replica would run its cached copy of the sound plan. */
  private static byte[] withMutatedPlan(byte[] open, Random random) {
    Decoder in = new Decoder(open, 1, open.length - 1);
    Encoder out = FragmentRequests.Header.read(in).write(new Encoder());
    out.fixed(in.fixed() ^ random.nextLong()).fixed(in.fixed());
    byte[] plan = in.bytes();
    int end = new Encoder().raw(out.array(), 0, out.size()).bytes(plan).size();
    return out.bytes(mutated(plan, random)).raw(open, end, open.length - end).toBytes();
  }

  /** Cuts the bytes short, or replaces one by a random one, a small number or a large one. */
  private static byte[] mutated(byte[] bytes, Random random) {
    if (bytes.length == 0) {
      return bytes;
    }
    int at = random.nextInt(bytes.length);
    Encoder out = new Encoder().raw(bytes, 0, at);
    switch (random.nextInt(8)) {
      case 0 -> {
        return out.toBytes();
      }
      case 1 -> out.raw(new byte[] {(byte) random.nextInt()}, 0, 1);
      case 2, 3, 4 -> out.number(random.nextInt(18));
      case 5 -> out.number(random.nextLong());
      default -> out.number(random.nextInt(Integer.MAX_VALUE) >> random.nextInt(12));
    }
    out.raw(bytes, at + 1, bytes.length - at - 1);
    return random.nextInt(4) == 0 ? mutated(out.toBytes(), random) : out.toBytes();
  }
}
