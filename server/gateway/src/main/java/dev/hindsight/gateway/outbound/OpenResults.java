package dev.hindsight.gateway.outbound;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.HindsightException;
import dev.hindsight.rdf.DeclaredCharset;
import dev.hindsight.rdf.EncodedText;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;

/** An endpoint's answer to a SELECT, as it arrives. */
record OpenResults(ResultReader rows, DeclaredCharset declared, Charset encoding) {
  static final String ACCEPT =
      "application/sparql-results+json, application/sparql-results+xml;q=0.9";

  /** Reads the answer's body from a stream that watches it. */
  static OpenResults of(Fetcher.Fetched<?> answer, InputStream body) throws IOException {
    DeclaredCharset declared = new DeclaredCharset(body, answer.charset());
    boolean xml = answer.mediaType().endsWith("xml");
    EncodedText text = xml ? EncodedText.xml(declared) : EncodedText.utf8(declared);
    return new OpenResults(
        xml ? new XmlResultReader(text.reader()) : new JsonResultReader(text.reader()),
        declared,
        text.encoding());
  }

  static String formOf(String query) {
    return "query=" + URLEncoder.encode(query, UTF_8);
  }

  /** Refuses what was read so far if it is not in the charset that the endpoint has named. */
  void checkCharset(String endpoint) {
    String problem = declared.problem(encoding);
    if (problem != null) {
      throw ServerFailure.of(endpoint, "its answer is in another charset than it says")
          .quoting(problem);
    }
  }

  /** Explains what reading an answer has thrown. */
  static HindsightException failure(String endpoint, Exception thrown) {
    return switch (thrown) {
      case HindsightException ours -> ours;
      case CharacterCodingException _ -> ServerFailure.of(endpoint, "its answer is not UTF-8");
      default ->
          ServerFailure.of(endpoint, "its answer is cut short or is no SPARQL result")
              .quoting(String.valueOf(thrown.getMessage()).lines().findFirst().orElse(""));
    };
  }
}
