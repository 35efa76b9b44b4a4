package dev.hindsight.gateway.outbound;

import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers of any size from one address, one after another. They block, and another thread may stop
 * them.
 */
public final class Downloads {
  private final Fetcher fetcher;
  private final String address;
  private final @Nullable Credential credential;
  private final Deadline deadline;
  private volatile @Nullable InputStream body;
  private volatile boolean waiting;
  private volatile long heardNanos;
  private long bytesOfSolution;
  private long spelling;

  public Downloads(
      Fetcher fetcher, String address, @Nullable Credential credential, Deadline deadline) {
    this.fetcher = fetcher;
    this.address = address;
    this.credential = credential;
    this.deadline = deadline;
  }

  /** Gets the document, and has it read. */
  public void get(String accept, BiConsumer<Fetcher.Fetched<?>, InputStream> reader) {
    try {
      Fetcher.Fetched<InputStream> answer = open(accept, null);
      reader.accept(answer, watched(answer.body(), Long.MAX_VALUE));
    } finally {
      end();
    }
  }

  /**
   * Asks a SELECT query, and says how many solutions it had. It fails unless the answer has the end
   * that its format demands, and as {@link Endpoints.Partial} if the endpoint says that it is cut.
   *
   * @param blanks gives the node of a label
   */
  public long select(
      String query, Function<String, Term> blanks, Consumer<Map<String, Term>> solutions) {
    try {
      Fetcher.Fetched<InputStream> answer = open(OpenResults.ACCEPT, OpenResults.formOf(query));
      OpenResults results = OpenResults.of(answer, watched(answer.body(), Fetcher.MAX_BYTES));
      results.rows().labelWith(blanks);
      long count = 0;
      for (Map<String, Term> solution; (solution = results.rows().next()) != null; count++) {
        bytesOfSolution = 0;
        spelling = results.rows().takeSpelling();
        solutions.accept(solution);
      }
      results.checkCharset(address);
      return count;
    } catch (IOException | RuntimeException unreadable) {
      throw OpenResults.failure(address, unreadable);
    } finally {
      end();
    }
  }

  /**
   * Tells apart solutions that are equal here and that the endpoint has written differently, such
   * as a string with and without its datatype. It is of the solution that was given last.
   */
  public long spelling() {
    return spelling;
  }

  private Fetcher.Fetched<InputStream> open(String accept, @Nullable String form) {
    bytesOfSolution = 0;
    heardNanos = ScaledTime.nanos();
    waiting = true;
    Fetcher.Fetched<InputStream> answer = fetcher.open(address, accept, form, credential, deadline);
    body = answer.body();
    deadline.check();
    return answer;
  }

  private InputStream watched(InputStream stream, long mostBytes) {
    return new ProxyInputStream(stream) {
      @Override
      protected void afterRead(int count) {
        deadline.check();
        heardNanos = ScaledTime.nanos();
        bytesOfSolution += count;
        if (bytesOfSolution > mostBytes) {
          throw failed("one solution is over the limit of 64 MiB");
        }
      }
    };
  }

  private void end() {
    waiting = false;
    IOUtils.closeQuietly(body);
  }

  /** Whether the server has sent nothing for so long, though it was asked. */
  public boolean isSilentFor(Duration time) {
    return waiting && ScaledTime.nanos() - heardNanos > time.toNanos();
  }

  /** Cancels the deadline, and ends a read that is blocked. */
  public void stop() {
    deadline.cancel();
    IOUtils.closeQuietly(body);
  }

  /** A failure that is the server's. */
  public ServerFailure failed(String why) {
    return ServerFailure.of(address, why);
  }
}
