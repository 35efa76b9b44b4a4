package dev.hindsight.bench.answer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;

/** Does the job of {@link JsonResults} with Jackson's streaming parser, for comparison. */
public final class JacksonResults {
  private static final JsonFactory FACTORY = new JsonFactory();

  private JacksonResults() {}

  public static Answer read(byte[] json, int length) throws IOException {
    Fingerprint fingerprint = new Fingerprint();
    try (JsonParser parser = FACTORY.createParser(json, 0, length)) {
      while (parser.nextToken() != null) {
        if (parser.currentToken() == JsonToken.START_ARRAY
            && "bindings".equals(parser.currentName())) {
          while (parser.nextToken() == JsonToken.START_OBJECT) {
            for (String name = parser.nextFieldName();
                name != null;
                name = parser.nextFieldName()) {
              cell(parser, name, fingerprint);
            }
            fingerprint.endRow();
          }
        }
      }
    }
    return fingerprint.answer();
  }

  private static void cell(JsonParser parser, String variable, Fingerprint fingerprint)
      throws IOException {
    String value = "";
    String language = "";
    String datatype = "";
    boolean iri = false;
    parser.nextToken();
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      String text = parser.nextTextValue();
      switch (key) {
        case "value" -> value = text;
        case "type" -> iri = text.equals("uri");
        case "datatype" -> datatype = text;
        default -> language = text;
      }
    }
    fingerprint.cell(
        Fingerprint.hash(variable),
        Fingerprint.hash(value),
        iri ? Fingerprint.IRI : Fingerprint.literal(language, datatype));
  }
}
