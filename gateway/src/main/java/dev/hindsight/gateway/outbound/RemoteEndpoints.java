package dev.hindsight.gateway.outbound;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Endpoints;
import dev.hindsight.rdf.BlankLabels;
import dev.hindsight.rdf.Nodes;
import dev.hindsight.wire.Fiber;
import java.io.InputStream;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.jena.query.ARQ;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.riot.rowset.RowSetReaderRegistry;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.exec.RowSet;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;

/** Answers SERVICE by asking other SPARQL endpoints. */
public record RemoteEndpoints(Fetcher fetcher, Executor workers) implements Endpoints {
  private static final String ACCEPT =
      "application/sparql-results+json, application/sparql-results+xml;q=0.9";
  private static final int PAGE_ROWS = 4096;
  private static final int PAGE_BYTES = 1 << 20;

  static {
    JenaSystem.init();
  }

  @Override
  public Solutions select(String endpoint, String query, Deadline deadline) {
    return new Answer(endpoint, "query=" + URLEncoder.encode(query, UTF_8), deadline);
  }

  /** A worker reads each page when it is asked for, so no thread waits for a slow query. */
  private final class Answer implements Solutions {
    private final String endpoint;
    private final String form;
    private final Deadline deadline;
    private final String blankPrefix = BlankLabels.freshPrefix();
    private volatile @Nullable InputStream body;
    private volatile boolean closed;
    private @Nullable RowSet rows;
    private long pageBytes;

    Answer(String endpoint, String form, Deadline deadline) {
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
              .completeOnTimeout(false, Fetcher.CANCEL_CHECK_MILLIS, TimeUnit.MILLISECONDS))) {
        deadline.check();
      }
      return Fiber.await(page);
    }

    private List<Map<String, Term>> readPage() {
      List<Map<String, Term>> page = new ArrayList<>();
      pageBytes = 0;
      try {
        if (rows == null) {
          rows = open();
        }
        while (page.size() < PAGE_ROWS
            && (page.isEmpty() || pageBytes < PAGE_BYTES)
            && rows.hasNext()) {
          page.add(solution(rows.next()));
        }
        return page;
      } catch (HindsightException ours) {
        throw ours;
      } catch (RuntimeException unreadable) {
        Throwable cause = ExceptionUtils.getRootCause(unreadable);
        throw Fetcher.failed(
            endpoint,
            "its answer is cut short or is no SPARQL result: "
                + String.valueOf(cause.getMessage()).lines().findFirst().orElse(""));
      }
    }

    private RowSet open() {
      Fetcher.Fetched<InputStream> answer = fetcher.post(endpoint, ACCEPT, form, deadline);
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
                throw Fetcher.failed(endpoint, "one solution is over the limit of 64 MiB");
              }
            }
          };
      var syntax =
          answer.mediaType().endsWith("xml") ? ResultSetLang.RS_XML : ResultSetLang.RS_JSON;
      return RowSetReaderRegistry.createReader(syntax).read(counted, ARQ.getContext());
    }

    private Map<String, Term> solution(Binding binding) {
      Map<String, Term> solution = new HashMap<>();
      binding.forEach(
          (variable, node) ->
              solution.put(
                  variable.getVarName(),
                  node.isBlank() ? blank(node.getBlankNodeLabel()) : Nodes.term(node)));
      return solution;
    }

    /** A label means one node within one answer, and may hold any character. */
    private Term blank(String label) {
      return Term.blank(blankPrefix + HexFormat.of().formatHex(label.getBytes(UTF_8)));
    }

    /** It ends a read that a worker is blocked in. */
    @Override
    public void close() {
      closed = true;
      IOUtils.closeQuietly(body);
    }
  }
}
