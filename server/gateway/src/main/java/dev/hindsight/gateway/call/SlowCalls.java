package dev.hindsight.gateway.call;

import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The slow-query log. Its lines have no text, since constants may be confidential. The last few
 * texts stay in memory, under the ids that the lines give. For any thread.
 */
public final class SlowCalls {
  static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final Logger LOG = LoggerFactory.getLogger("slow-queries");
  private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MOST_KEPT = 100;
  private static final int KEPT_CHARACTERS = 16 << 10;

  private record Slow(String owner, Map<String, Object> entry) {}

  private final ArrayDeque<Slow> newestFirst = new ArrayDeque<>();
  private long lastNanos = Time.nanos() - SPACING_NANOS;

  /** For the call's own fiber, as it ends. At most ten are noted in a second. */
  void add(Call call, String text) {
    if (!isDue()) {
      return;
    }
    long millis = TimeUnit.NANOSECONDS.toMillis(call.ageNanos());
    long waitingMillis = TimeUnit.NANOSECONDS.toMillis(call.job().waitedNanos());
    long cpuMillis = TimeUnit.NANOSECONDS.toMillis(Fiber.chargedNanos());
    LOG.info(
        "{} ms, shape {}, client {}, caller {}, waiting {} ms, running {} ms, CPU {} ms, id {}",
        millis,
        call.queries().shape(),
        call.exchange().client().getHostAddress(),
        call.caller().name(),
        waitingMillis,
        millis - waitingMillis,
        cpuMillis,
        call.id());
    Map<String, Object> entry = call.describe();
    entry.remove("state");
    entry.put("text", text.substring(0, Math.min(text.length(), KEPT_CHARACTERS)));
    entry.put("ended", Time.now().toString());
    entry.put("waitingSeconds", waitingMillis / 1000.0);
    entry.put("cpuSeconds", cpuMillis / 1000.0);
    keep(new Slow(call.caller().identity(), entry));
  }

  private synchronized boolean isDue() {
    long now = Time.nanos();
    boolean due = now - lastNanos >= SPACING_NANOS;
    lastNanos = due ? now : lastNanos;
    return due;
  }

  private synchronized void keep(Slow slow) {
    newestFirst.addFirst(slow);
    if (newestFirst.size() > MOST_KEPT) {
      newestFirst.removeLast();
    }
  }

  /** Newest first: those of the caller with this identity, or with null, everyone's. */
  public synchronized List<Map<String, Object>> of(@Nullable String owner) {
    return newestFirst.stream()
        .filter(slow -> owner == null || slow.owner.equals(owner))
        .<Map<String, Object>>map(slow -> new LinkedHashMap<>(slow.entry))
        .toList();
  }
}
