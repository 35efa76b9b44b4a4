package dev.hindsight.gateway.warmup;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.SealedFile;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.ReadScope;
import dev.hindsight.query.Served;
import dev.hindsight.sparql.QueryText;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A sample of the queries that a gateway has answered, which outlasts its process. For any thread.
 *
 * <p>A text may quote any store that its caller could read. So none is kept if one of those is
 * {@code --no-copy}, and it is erased once one becomes that, or is dropped.
 */
public final class QuerySampler {
  private static final Logger LOG = LoggerFactory.getLogger(QuerySampler.class);

  /** Format 1 judged a query with {@code store=} by that store alone, so it is erased unread. */
  private static final SealedFile KIND = new SealedFile("hindsight-queries", 2);

  /** Between two samples, after a process's first few thousand. All are replaced in minutes. */
  private static final long SAMPLING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long SAVING_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Fewer are a person's or a test's, and not worth a file. */
  static final long LEAST_QUERIES = 1000;

  private final Path file;
  private final ToLongFunction<Catalog> uncopiedStores;
  private final QuerySample sample = new QuerySample();
  private final LongAdder answered = new LongAdder();
  private final AtomicLong offered = new AtomicLong();
  private volatile long nextSampleNanos = Time.nanos();
  private boolean opened;
  private long savedAnswered;
  private long savedNanos = Time.nanos();

  /** {@code uncopiedStores} gives the mask of the stores whose data no gateway may keep. */
  public QuerySampler(Path file, ToLongFunction<Catalog> uncopiedStores) {
    this.file = file;
    this.uncopiedStores = uncopiedStores;
  }

  /** Hears of a query that has been answered, in its own fiber. */
  public void answered(Call call, QueryText text, Served by) {
    answered.increment();
    if (call.exchange().arrivalNanos() - nextSampleNanos >= 0) {
      sample(call, text, by);
    }
  }

  private void sample(Call call, QueryText text, Served by) {
    if (offered.incrementAndGet() > QuerySample.MOST_QUERIES) {
      nextSampleNanos = Time.nanos() + SAMPLING_NANOS;
    }
    // A forwarded query has no snapshot here, and its replay would be put to the stores.
    Catalog known = call.queries().queried();
    if (known == null
        || call.scope().version() != ReadScope.NEWEST
        || !call.queries().entailment().isNone()
        || text.length() > QuerySample.MOST_QUERY_BYTES) {
      return;
    }
    long stores = call.readStores();
    long named = call.rights().read() & liveStores(known);
    if ((named & uncopiedStores.applyAsLong(known)) == 0) {
      sample.add(
          new SampledQuery(
              text,
              call.queries().dataset("default-graph-uri", "named-graph-uri"),
              call.exchange().headerList(HttpHeaderNames.ACCEPT),
              !call.parameters().chooses("cache", "on", "off"),
              stores,
              by == Served.VIEW),
          named,
          Time.now());
    }
  }

  /** How many queries the sample was drawn from, over all the gateway's processes. */
  long answered() {
    return answered.sum();
  }

  /** The sample as of a catalog. It blocks. */
  List<SampledQuery> queries(Catalog catalog) {
    tend(catalog);
    return sample.queries();
  }

  /**
   * Reads the file the first time, erases what may no longer be kept, and saves now and then. Call
   * it every few seconds. It blocks.
   */
  public synchronized void tend(Catalog catalog) {
    if (!opened) {
      opened = true;
      open(catalog);
    }
    long count = answered.sum();
    if (sample.keepOnly(allowedStores(catalog), Time.now())) {
      erase();
      save(catalog);
    } else if (count > 2 * savedAnswered || Time.nanos() - savedNanos > SAVING_NANOS) {
      saveIfChanged(catalog);
    }
  }

  /** Saves it for the next process. It blocks. */
  public synchronized void close(Catalog catalog) {
    tend(catalog);
    saveIfChanged(catalog);
  }

  private long allowedStores(Catalog catalog) {
    return liveStores(catalog) & ~uncopiedStores.applyAsLong(catalog);
  }

  private static long liveStores(Catalog catalog) {
    return catalog.layout().liveStores().stream().mapToLong(Store::mask).sum();
  }

  private void open(Catalog catalog) {
    try {
      long ownAnswered = answered.sum();
      if (Files.exists(file) && !take(KIND.read(file), catalog)) {
        erase();
      }
      // What was answered before the file was read is not in it.
      savedAnswered = Files.exists(file) ? answered.sum() - ownAnswered : 0;
    } catch (IOException | HindsightException unusable) {
      LOG.info("The sample of queries is begun anew: {}", unusable.getMessage());
      erase();
    }
  }

  /** The form of the file's content, and of the answer to a peer. It blocks. */
  synchronized byte[] encoded(Catalog catalog) {
    tend(catalog);
    Encoder out = new Encoder();
    encode(out, catalog);
    return out.toBytes();
  }

  private void encode(Encoder out, Catalog catalog) {
    sample.encode(out.string(originOf(catalog)).number(answered.sum()));
  }

  /** A gateway of an earlier release may have kept texts that quote a {@code --no-copy} store. */
  boolean trustsPeers(Catalog catalog) {
    return catalog.level() >= Release.FOURTH_LEVEL
        || (catalog.level() >= Release.THIRD_LEVEL && uncopiedStores.applyAsLong(catalog) == 0);
  }

  /** Adds an encoded sample, unless it is another cluster's, whose stores these are not. */
  boolean take(Decoder in, Catalog catalog) {
    if (!in.string().equals(originOf(catalog))) {
      return false;
    }
    answered.add(in.number());
    sample.addAll(in);
    return true;
  }

  private static String originOf(Catalog catalog) {
    return Objects.requireNonNullElse(catalog.origin(), "");
  }

  private void saveIfChanged(Catalog catalog) {
    if (answered.sum() != savedAnswered) {
      save(catalog);
    }
  }

  private void save(Catalog catalog) {
    if (answered.sum() < LEAST_QUERIES) {
      return;
    }
    savedAnswered = answered.sum();
    savedNanos = Time.nanos();
    try {
      KIND.write(file, out -> encode(out, catalog));
    } catch (IOException failure) {
      LOG.debug("The sample of queries was not saved: {}", failure.toString());
    }
  }

  /** A full disk may refuse the new file, and must not keep the old one for that. */
  private void erase() {
    try {
      Files.deleteIfExists(file);
    } catch (IOException failure) {
      LOG.warn("Could not erase {}: {}", file, failure.toString());
    }
  }
}
