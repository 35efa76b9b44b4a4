package dev.hindsight.gateway.routes;

import dev.hindsight.core.Term;
import dev.hindsight.rdf.TermRules;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the graph that a path names, however a client has escaped it. */
final class GraphPaths {
  private static final Pattern ESCAPE_OR_BYTE = Pattern.compile("%\\p{XDigit}{2}|[\\x80-\\xff]");
  private static final Pattern UNRESERVED = Pattern.compile("[\\w.~-]");

  private GraphPaths() {}

  /**
   * A new graph is named by the base and the path in the normal form of RFC 3986. One that exists
   * under a usual other spelling, or under the request's own origin, is the one that is meant. If
   * several do, the spelling of the request comes first.
   *
   * @param path has a character for each byte of the request
   */
  static Term graph(String base, String origin, String path, Predicate<Term> exists) {
    String normal = respell(path, GraphPaths::escaped);
    Term usual = TermRules.iri(base + normal);
    List<Term> names =
        Stream.of(
                path,
                normal,
                respell(path, unit -> escaped(unit).toLowerCase(Locale.ROOT)),
                respell(path, unit -> unit < 0x80 ? escaped(unit) : Character.toString(unit)),
                normal.replace("~", "%7E"))
            .flatMap(spelling -> Stream.of(base + spelling, origin + spelling))
            .distinct()
            .map(Term::iri)
            .toList();
    return names.stream()
        .filter(name -> !name.equals(usual) && exists.test(name))
        .findFirst()
        .filter(other -> names.indexOf(other) < names.indexOf(usual) || !exists.test(usual))
        .orElse(usual);
  }

  private static String escaped(int unit) {
    return "%%%02X".formatted(unit);
  }

  /** Takes out needless escapes, and spells the others, and bytes outside ASCII, in a given way. */
  private static String respell(String path, IntFunction<String> spelling) {
    return ESCAPE_OR_BYTE
        .matcher(path)
        .replaceAll(
            found -> {
              String text = found.group();
              int unit = text.length() == 1 ? text.charAt(0) : HexFormat.fromHexDigits(text, 1, 3);
              String plain = Character.toString(unit);
              return Matcher.quoteReplacement(
                  UNRESERVED.matcher(plain).matches() ? plain : spelling.apply(unit));
            });
  }
}
