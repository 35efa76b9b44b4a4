package dev.hindsight.sparql;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A query as a request gives it.
 *
 * @param base resolves relative IRIs
 * @param bindings by a variable's name, the term that takes its place throughout the query
 */
public record QueryText(String text, String base, Map<String, Term> bindings) {
  /** With its base and its terms. */
  public long length() {
    return text.length()
        + base.length()
        + bindings.values().stream().mapToLong(term -> term.bytes().length).sum();
  }

  public Encoder encode(Encoder out) {
    return out.string(text)
        .string(base)
        .list(bindings.entrySet(), (_, each) -> out.string(each.getKey()).term(each.getValue()));
  }

  public static QueryText decode(Decoder in) {
    return new QueryText(
        in.string(),
        in.string(),
        in.list(_ -> Map.entry(in.string(), in.term())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }
}
