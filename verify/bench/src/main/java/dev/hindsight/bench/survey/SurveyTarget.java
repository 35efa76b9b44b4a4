package dev.hindsight.bench.survey;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.RealTime;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;

/** What a survey sends its requests to. Each call returns the nanoseconds that the server took. */
public sealed interface SurveyTarget {
  /** The media types of the formats that tasks name. */
  Map<String, String> TYPES =
      Map.of(
          "json", "application/sparql-results+json",
          "xml", "application/sparql-results+xml",
          "csv", "text/csv",
          "tsv", "text/tab-separated-values",
          "nt", "application/n-triples",
          "nq", "application/n-quads",
          "ttl", "text/turtle",
          "trig", "application/trig",
          "rdf", "application/rdf+xml",
          "jsonld", "application/ld+json");

  long query(String text, String format, OutputStream answer) throws IOException;

  long update(String text) throws IOException;

  /** Adds a file. Files with the same number go to the same place. */
  long load(String text, String format, int part) throws IOException;

  private static long post(
      Endpoint endpoint, String path, String type, String accept, String text, OutputStream answer)
      throws IOException {
    byte[] body = text.getBytes(UTF_8);
    long start = RealTime.nanos();
    endpoint.post(path, type, accept, body, answer);
    return RealTime.nanos() - start;
  }

  private static String typeOf(String format) {
    return TYPES.getOrDefault(format, format);
  }

  /** Hindsight, whose items are dealt out among some stores. */
  record Gateway(Endpoint endpoint, List<String> stores) implements SurveyTarget {
    @Override
    public long query(String text, String format, OutputStream answer) throws IOException {
      return post(
          endpoint, "sparql?cache=off", "application/sparql-query", typeOf(format), text, answer);
    }

    @Override
    public long update(String text) throws IOException {
      return post(
          endpoint,
          "update",
          "application/sparql-update",
          "*/*",
          text,
          OutputStream.nullOutputStream());
    }

    @Override
    public long load(String text, String format, int part) throws IOException {
      String path = "load?store=" + URLEncoder.encode(stores.get(part % stores.size()), UTF_8);
      return post(endpoint, path, typeOf(format), "*/*", text, OutputStream.nullOutputStream());
    }
  }

  /**
   * Another engine, by the standard protocols. Its default graph must be the union of its graphs.
   *
   * @param graphStore the path of its Graph Store Protocol
   */
  record Peer(Endpoint endpoint, String graphStore) implements SurveyTarget {
    @Override
    public long query(String text, String format, OutputStream answer) throws IOException {
      return form("query", text, typeOf(format), answer);
    }

    @Override
    public long update(String text) throws IOException {
      return form("update", text, "*/*", OutputStream.nullOutputStream());
    }

    private long form(String field, String text, String accept, OutputStream answer)
        throws IOException {
      return post(
          endpoint,
          endpoint.toString(),
          Endpoint.FORM,
          accept,
          field + "=" + URLEncoder.encode(text, UTF_8),
          answer);
    }

    @Override
    public long load(String text, String format, int part) throws IOException {
      return post(
          endpoint,
          graphStore + "?graph=urn:survey",
          typeOf(format),
          "*/*",
          text,
          OutputStream.nullOutputStream());
    }
  }
}
