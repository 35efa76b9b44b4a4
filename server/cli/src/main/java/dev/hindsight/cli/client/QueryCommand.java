package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpResponse;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hindsight query}. */
@Command(name = "query", description = "Run a SPARQL query and print its answer.")
public final class QueryCommand implements Callable<Integer> {
  private static final String TSV_TYPE = "text/tab-separated-values";
  private static final String JSON_TYPE = "application/sparql-results+json";

  /** What suits each form of query when no format is asked for. */
  private static final String PLAIN = TSV_TYPE + ", text/turtle";

  private static final int ASK_BYTES = 32;

  /** A long table is aligned in pages, so that it needs no more memory than a short one. */
  private static final int PAGE_ROWS = 1000;

  enum Format {
    TABLE(PLAIN),
    JSON(JSON_TYPE + ", application/ld+json"),
    XML("application/sparql-results+xml, application/rdf+xml"),
    CSV("text/csv"),
    TSV(TSV_TYPE),
    TURTLE("text/turtle"),
    NTRIPLES("application/n-triples"),
    TTL("text/turtle"),
    NT("application/n-triples"),
    JSONLD("application/ld+json");

    private final String accept;

    Format(String accept) {
      this.accept = accept;
    }
  }

  @Mixin QueryOptions query = new QueryOptions();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = {
        "table, json, xml, csv or tsv; for graphs turtle (ttl), ntriples (nt) or jsonld.",
        "Default: a table on a terminal, and otherwise tsv or turtle."
      })
  @Nullable Format format;

  @Override
  public Integer call() throws IOException {
    try (GatewayClient client = query.gateway.connect()) {
      HttpResponse<InputStream> response =
          client.send(
              query
                  .request(client, "/sparql", false)
                  .header("Accept", format == null ? PLAIN : format.accept));
      response
          .headers()
          .firstValue("Hindsight-Unused-Axioms")
          .ifPresent(
              count ->
                  System.err.println(
                      "Reasoning did not use "
                          + count
                          + " of the schema's axioms; explain lists them."));
      String type = response.headers().firstValue("Content-Type").orElse("");
      boolean asTable = format == null ? Progress.onTerminal() : format == Format.TABLE;
      try (InputStream body = new BufferedInputStream(response.body())) {
        String truth = (asTable || format == null) ? truthIn(body) : null;
        if (truth != null) {
          System.out.println(truth);
        } else if (asTable && type.startsWith(TSV_TYPE)) {
          printTable(new BufferedReader(new InputStreamReader(body, UTF_8)));
        } else {
          copy(body);
        }
      } catch (IOException failure) {
        throw new IOException("the answer is incomplete: " + failure.getMessage(), failure);
      }
    }
    return 0;
  }

  /** The answer of an ASK, which TSV gives as a table of one cell. Anything else is left unread. */
  private static @Nullable String truthIn(InputStream body) throws IOException {
    body.mark(ASK_BYTES);
    String start = new String(body.readNBytes(ASK_BYTES), UTF_8);
    body.reset();
    return start.matches("\\?_askResult\n(true|false)\n") ? start.split("\n")[1] : null;
  }

  /** Unlike {@code System.out}, this notices a full disk or a closed pipe. */
  static void copy(InputStream body) throws IOException {
    byte[] buffer = new byte[64 << 10];
    for (int count = body.read(buffer); count >= 0; count = body.read(buffer)) {
      System.out.write(buffer, 0, count);
      if (System.out.checkError()) {
        throw new IOException("cannot write to standard output");
      }
    }
  }

  private static void printTable(BufferedReader lines) throws IOException {
    String[] headings = Objects.toString(lines.readLine(), "").split("\t", -1);
    TextTable page = new TextTable(headings);
    long rows = 0;
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      if (rows > 0 && rows % PAGE_ROWS == 0) {
        System.out.print(page);
        page = new TextTable(headings);
      }
      page.add((Object[]) line.split("\t", -1));
      rows++;
    }
    System.out.printf("%s(%,d row%s)%n", page, rows, rows == 1 ? "" : "s");
  }
}
