package dev.hindsight.gateway.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.SealedFile;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.results.Answer;
import dev.hindsight.ledger.LedgerClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This gateway's part of the history of named calls. For any thread. */
public final class QueryHistory implements MemoryAccount.Cache, AutoCloseable {
  public static final long SAVE_SECONDS = 60;

  private static final Logger LOG = LoggerFactory.getLogger(QueryHistory.class);
  private static final SealedFile FILE = new SealedFile("query history", 1);
  private static final long MOST_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final long TRIMMED_BYTES = MOST_BYTES / 4 * 3;
  private static final int SERIES_BYTES = 600;

  /** Enough to tell the latest calls from those before them. */
  private static final int LEAST_PERIODS = 3;

  /** The caller is named by its identity. */
  private record Key(String name, String caller) {}

  private final Map<Key, Series> all = new ConcurrentHashMap<>();
  private final Loads loads = new Loads();
  private final AtomicLong bytes = new AtomicLong();
  private final Path file;
  private volatile boolean unsaved;

  /** Reads the file, if it is there and intact, and begins to hear of loads. */
  public QueryHistory(Path file, LedgerClient ledger) {
    this.file = file;
    try {
      Optional<Decoder> saved = FILE.readIfIntact(file);
      saved.ifPresent(
          in ->
              in.list(_ -> all.put(new Key(in.string(), in.string()), Series.decode(in)) == null));
    } catch (IOException | HindsightException unreadable) {
      LOG.warn("The history of named queries begins anew: {}", unreadable.toString());
    }
    trim();
    ledger.listen(loads);
    MemoryAccount.PROCESS.include(this);
  }

  /**
   * Notes a run that has given its answer, from the call's fiber.
   *
   * @param definitionId empty if the call brought its own text
   */
  public void answered(String name, String definitionId, Call call, Answer answer) {
    Series series = seriesOf(name, call);
    if (series != null) {
      series.answered(call, answer, definitionId, loads);
    }
  }

  public void failed(String name, Call call, HindsightException failure) {
    Series series = seriesOf(name, call);
    if (series != null) {
      series.failed(
          call, Objects.requireNonNullElse(call.exchange().failure(), failure.code()), loads);
    }
  }

  /** Null if there is no room for a new one until the next {@link #trim}. */
  private @Nullable Series seriesOf(String name, Call call) {
    if (!unsaved) {
      unsaved = true;
    }
    Key key = new Key(name, call.caller().identity());
    Series series = all.get(key);
    if (series != null || bytes.get() > MOST_BYTES) {
      return series;
    }
    bytes.addAndGet(SERIES_BYTES + Period.BYTES);
    return all.computeIfAbsent(key, _ -> new Series());
  }

  /**
   * What one gateway asks of all.
   *
   * @param caller the identity whose calls are meant, or null for everyone's
   * @param name null for all names
   */
  public static byte[] question(@Nullable String caller, @Nullable String name) {
    return new Encoder()
        .bool(caller == null)
        .string(Objects.requireNonNullElse(caller, ""))
        .string(Objects.requireNonNullElse(name, ""))
        .toBytes();
  }

  /** This gateway's part of a {@link Report}. It may compute for long. */
  public byte[] answer(byte[] question) {
    Decoder in = new Decoder(question);
    boolean ofEveryone = in.bool();
    String caller = in.string();
    String name = in.string();
    long now = Time.epochMillis();
    Map<String, List<Series>> byName = new HashMap<>();
    all.forEach(
        (key, series) -> {
          if ((ofEveryone || key.caller.equals(caller))
              && (name.isEmpty() || key.name.equals(name))) {
            byName.computeIfAbsent(key.name, _ -> new ArrayList<>()).add(series);
          }
        });
    Encoder out = new Encoder();
    out.list(
        byName.entrySet(),
        (_, each) -> {
          List<Period> periods =
              each.getValue().stream().flatMap(series -> series.periods(now).stream()).toList();
          out.string(each.getKey())
              .list(Period.fold(periods, now), (_, period) -> period.encode(out));
        });
    return out.toBytes();
  }

  @Override
  public long bytes() {
    return bytes.get();
  }

  /** It is small and cannot be computed again, so it keeps its room. */
  @Override
  public void shed(long excess) {}

  /** The most periods that each series may have, for all to fit in some room. */
  static int mostPeriods(int[] sizes, long roomBytes) {
    int most = IntStream.of(sizes).max().orElse(0);
    for (; most > LEAST_PERIODS; most--) {
      int cap = most;
      if (IntStream.of(sizes).mapToLong(size -> bytesOf(Math.min(size, cap))).sum() <= roomBytes) {
        break;
      }
    }
    return most;
  }

  private static long bytesOf(int periods) {
    return SERIES_BYTES + (long) Period.BYTES * periods;
  }

  /**
   * While there is too much, the longest series have their oldest periods merged. Only after that
   * does the caller that has most lose the series that it called longest ago.
   */
  private void trim() {
    long now = Time.epochMillis();
    all.values().forEach(series -> series.fold(now));
    all.values().removeIf(series -> series.size() == 0);
    int most = mostPeriods(all.values().stream().mapToInt(Series::size).toArray(), TRIMMED_BYTES);
    all.values().forEach(series -> series.coarsen(Math.max(most, LEAST_PERIODS)));
    record Ranked(Key key, long bytes, long newerOfCaller) {}
    Map<String, Long> byCaller = new HashMap<>();
    List<Ranked> ranked = new ArrayList<>();
    all.entrySet().stream()
        .map(each -> Map.entry(each, each.getValue().lastMillis()))
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(Map.Entry::getKey)
        .forEachOrdered(
            each -> {
              long own = bytesOf(each.getValue().size());
              ranked.add(
                  new Ranked(
                      each.getKey(), own, byCaller.merge(each.getKey().caller, own, Long::sum)));
            });
    ranked.sort(Comparator.comparingLong(Ranked::newerOfCaller));
    long kept = 0;
    for (Ranked each : ranked) {
      if (kept + each.bytes > TRIMMED_BYTES) {
        all.remove(each.key);
      } else {
        kept += each.bytes;
      }
    }
    bytes.set(kept);
  }

  /** For every {@link #SAVE_SECONDS}. It blocks. */
  public synchronized void save() {
    if (!unsaved) {
      return;
    }
    unsaved = false;
    trim();
    try {
      FILE.write(
          file,
          out ->
              out.list(
                  List.copyOf(all.entrySet()),
                  (_, each) ->
                      each.getValue()
                          .encode(out.string(each.getKey().name).string(each.getKey().caller))));
    } catch (IOException | UncheckedIOException | HindsightException failure) {
      unsaved = true;
      LOG.warn("The history of named queries is not saved: {}", failure.toString());
    }
  }

  @Override
  public void close() {
    save();
  }
}
