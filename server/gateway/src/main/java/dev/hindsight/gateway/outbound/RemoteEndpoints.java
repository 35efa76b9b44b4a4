package dev.hindsight.gateway.outbound;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Endpoints;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/** Answers SERVICE by asking other SPARQL endpoints. */
public record RemoteEndpoints(Fetcher fetcher, Executor workers, Credentials credentials)
    implements Endpoints {
  /** Finds the credential that is kept for an endpoint. It blocks. */
  public interface Credentials {
    @Nullable Credential find(String endpoint);
  }

  private static final int PAGE_ROWS = 4096;
  private static final int PAGE_BYTES = 1 << 20;

  /** A text is held in a parser's characters, as a string while that is made, and as a term. */
  private static final int COPIES_OF_PAGE = 6;

  @Override
  public Solutions select(
      String endpoint,
      String query,
      boolean usesCredentials,
      Deadline deadline,
      MemoryAccount account) {
    return new Answer(
        endpoint, OpenResults.formOf(query), usesCredentials, deadline, account.open());
  }

  /** A worker reads each page when it is asked for, so no thread waits for a slow query. */
  private final class Answer implements Solutions {
    private final String endpoint;
    private final String form;
    private final boolean usesCredentials;
    private final Deadline deadline;
    private final MemoryAccount.Holding memory;
    private volatile @Nullable InputStream body;
    private volatile boolean closed;
    private @Nullable OpenResults opened;
    private @Nullable Credential credential;
    private boolean ended;
    private long pageBytes;

    Answer(
        String endpoint,
        String form,
        boolean usesCredentials,
        Deadline deadline,
        MemoryAccount.Holding memory) {
      this.usesCredentials = usesCredentials;
      this.memory = memory;
      this.endpoint = endpoint;
      this.form = form;
      this.deadline = deadline;
    }

    @Override
    public List<Map<String, Term>> next() {
      CompletableFuture<List<Map<String, Term>>> page =
          CompletableFuture.supplyAsync(this::readPage, workers);
      while (!Fiber.await(
          page.handle((_, _) -> true)
              .completeOnTimeout(false, Transport.CANCEL_CHECK_MILLIS, TimeUnit.MILLISECONDS))) {
        deadline.check();
      }
      return Fiber.await(page);
    }

    private List<Map<String, Term>> readPage() {
      List<Map<String, Term>> page = new ArrayList<>();
      pageBytes = 0;
      try {
        if (opened == null) {
          opened = open();
        }
        while (!ended && page.size() < PAGE_ROWS && (page.isEmpty() || pageBytes < PAGE_BYTES)) {
          Map<String, Term> solution = opened.rows().next();
          ended = solution == null;
          if (solution != null) {
            page.add(solution);
          }
        }
        opened.checkCharset(endpoint);
        return page;
      } catch (IOException | RuntimeException unreadable) {
        HindsightException failure = OpenResults.failure(endpoint, unreadable);
        throw credential == null ? failure : credential.hiddenIn(failure);
      }
    }

    private OpenResults open() throws IOException {
      credential = usesCredentials ? credentials.find(endpoint) : null;
      Fetcher.Fetched<InputStream> answer =
          fetcher.open(endpoint, OpenResults.ACCEPT, form, credential, deadline);
      body = answer.body();
      if (closed) {
        close();
      }
      InputStream counted =
          new ProxyInputStream(answer.body()) {
            @Override
            protected void afterRead(int count) {
              pageBytes += count;
              if (pageBytes > Fetcher.MAX_BYTES) {
                throw ServerFailure.of(endpoint, "one solution is over the limit of 64 MiB");
              }
              charge();
            }
          };
      return OpenResults.of(answer, counted);
    }

    /** The charge stays at that of the longest page, since parsers keep their buffers. */
    private synchronized void charge() {
      if (closed) {
        throw new HindsightException(ErrorCode.CANCELLED, "the answer is no longer wanted");
      }
      memory.resize(Math.max(memory.bytes(), COPIES_OF_PAGE * pageBytes));
    }

    /** It ends a read that a worker is blocked in. */
    @Override
    public void close() {
      synchronized (this) {
        closed = true;
        memory.close();
      }
      IOUtils.closeQuietly(body);
    }
  }
}
