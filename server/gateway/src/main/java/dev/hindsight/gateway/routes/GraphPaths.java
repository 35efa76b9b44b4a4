package dev.hindsight.gateway.routes;

import dev.hindsight.core.Term;
import dev.hindsight.rdf.TermRules;
import java.util.ArrayList;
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
   * A graph that exists under a usual spelling, with any of the bases or the request's own origin,
   * is the one that is meant. Next comes a name that has a home. Otherwise a new graph is spelled
   * as the request is, if other clients would find that, and else in the normal form of RFC 3986.
   *
   * @param bases a new graph gets the first
   * @param path has a character for each byte of the request
   */
  static Term graph(
      List<String> bases,
      String origin,
      String path,
      Predicate<Term> exists,
      Predicate<Term> hasHome) {
    List<String> usual = usualSpellings(path);
    Term fresh = TermRules.iri(bases.getFirst() + (usual.contains(path) ? path : usual.getFirst()));
    List<String> spellings = new ArrayList<>(List.of(path));
    spellings.addAll(usual);
    spellings.add(respell(path, unit -> unit < 0x80 ? escaped(unit) : Character.toString(unit)));
    List<Term> names =
        spellings.stream()
            .flatMap(
                spelling ->
                    Stream.concat(bases.stream(), Stream.of(origin)).map(base -> base + spelling))
            .distinct()
            .map(Term::iri)
            .toList();
    // The common request has one name, and asks no store here.
    return names.stream()
        .filter(name -> !name.equals(fresh) && exists.test(name))
        .findFirst()
        .filter(other -> names.indexOf(other) < names.indexOf(fresh) || !exists.test(fresh))
        .or(
            () ->
                Stream.concat(
                        Stream.of(fresh),
                        bases.stream()
                            .flatMap(base -> spellings.stream().map(it -> Term.iri(base + it))))
                    .filter(hasHome)
                    .findFirst())
        .orElse(fresh);
  }

  /** The names that another client's request for this path may give a new graph. */
  static List<Term> newNames(String base, String path) {
    return usualSpellings(path).stream().distinct().map(it -> Term.iri(base + it)).toList();
  }

  /** The normal form comes first. */
  private static List<String> usualSpellings(String path) {
    String normal = respell(path, GraphPaths::escaped);
    return List.of(
        normal,
        respell(path, unit -> escaped(unit).toLowerCase(Locale.ROOT)),
        normal.replace("~", "%7E"));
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
