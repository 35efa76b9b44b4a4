package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PackedRows;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.functions.KnownCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.update.UpdateRequest;
import org.jspecify.annotations.Nullable;

/** Turns SPARQL into shapes. Any thread may call it. */
public final class Queries {
  /** What relative IRIs resolve against when nothing else is given. It names no real place. */
  public static final String DEFAULT_BASE = "http://hindsight.invalid/";

  private static final int MAX_SEPARATORS_ON_OWN_STACK = 1000;
  private static final int MAX_NAMED_PARAMETERS = 1000;
  private static final long BASE_STACK_BYTES = 1 << 20;
  private static final long STACK_BYTES_PER_SEPARATOR = 256;

  private static final long CHAIN_STACK_BYTES = 16 << 20;

  private static final TemplateCache STENCILS = new TemplateCache();
  private static final BoundTemplates BOUND = new BoundTemplates();

  private Queries() {}

  /**
   * Parses a query. One that differs from an earlier query only in its constants skips Jena.
   *
   * @param base resolves relative IRIs; null for {@link #DEFAULT_BASE}
   * @throws HindsightException {@code QUERY_SYNTAX} with line and column, {@code LIMIT_EXCEEDED},
   *     or what {@link KnownCall#check} throws
   */
  public static ParsedQuery parse(String text, @Nullable String base) {
    String query = withoutByteOrderMark(text);
    String baseIri = base == null ? DEFAULT_BASE : base;
    ParsedQuery recurring = STENCILS.parse(query, baseIri);
    return recurring != null ? recurring : parseInFull(query, baseIri);
  }

  /**
   * Parses a query with a request's bindings. One that cannot take effect is a {@code BAD_REQUEST}.
   */
  public static ParsedQuery parse(QueryText query) {
    return query.bindings().isEmpty() ? parse(query.text(), query.base()) : BOUND.parse(query);
  }

  /** Parses a query whose different constants may yet be taken for the same. */
  public static ParsedQuery parseForMerging(QueryText query) {
    return translate(query, true).checked();
  }

  /** The SELECT of the named variables, in that order, from an update's WHERE clause. */
  public static ParsedQuery select(Element where, List<String> variables) {
    return selection(where, variables, new Names()).checked();
  }

  /** As {@link #select}, for an update that puts new values in the place of those it deletes. */
  public static ParsedQuery selectReplacements(Element where, List<String> variables) {
    Translation translation = selection(where, variables, new Names());
    translation.calls().forEach(KnownCall::checkArithmetic);
    return translation.checked();
  }

  private static Translation selection(Element where, List<String> variables, Names names) {
    Query query = new Query();
    query.setQuerySelectType();
    query.setQueryPattern(where);
    variables.forEach(query::addResultVar);
    return withinStack(() -> Translator.translate(query, names));
  }

  /** From what plans call the query's variables and constants, ?v0 and $1, to its own words. */
  public static Map<String, String> namesIn(QueryText query) {
    return namesIn(translate(query.text(), query.base(), new Bindings(query.bindings())));
  }

  /**
   * The text's own words for the variables and constants of a query that was rewritten.
   *
   * @param slots the new slot of each of the text's own, or -1
   */
  public static Map<String, String> namesIn(
      QueryText query, boolean merging, ParsedQuery rewritten, IntUnaryOperator slots) {
    Map<Integer, String> slotNames = new HashMap<>();
    translate(query, merging)
        .slotNames()
        .forEach((slot, name) -> slotNames.put(slots.applyAsInt(slot), name));
    slotNames.remove(-1);
    return namesIn(new Translation(rewritten, List.of(), slotNames));
  }

  /** The text's own words for the variables and constants of what {@link #select} makes. */
  public static Map<String, String> namesIn(Element where, List<String> variables) {
    return namesIn(selection(where, variables, new Names()));
  }

  private static Map<String, String> namesIn(Translation translation) {
    Map<String, String> names = new TreeMap<>();
    translation.slotNames().forEach((slot, name) -> names.put("?v" + slot, "?" + name));
    Term[] parameters = translation.query().parameters();
    Map<Operand, Algebra.Table> tables = new HashMap<>();
    collectTables(translation.query().shape().root(), tables);
    for (int index = 0; index < Math.min(parameters.length, MAX_NAMED_PARAMETERS); index++) {
      Algebra.Table table = tables.get(new Operand.Parameter(index));
      names.put(
          "$" + (index + 1),
          table == null
              ? parameters[index].toString()
              : PackedRows.cells(parameters[index]) / table.slots().size() + " rows of VALUES");
    }
    return names;
  }

  private static void collectTables(Algebra pattern, Map<Operand, Algebra.Table> tables) {
    if (pattern instanceof Algebra.Table table) {
      tables.put(table.rows(), table);
    }
    Stream.concat(
            pattern.operands().stream(),
            pattern.expressions().stream().flatMap(Expression::patterns))
        .forEach(inner -> collectTables(inner, tables));
  }

  /** Parses an update, with the same errors and limits as {@link #parse}. */
  public static UpdateRequest parseUpdate(String text) {
    Supplier<UpdateRequest> parse =
        () -> withinStack(() -> JenaParser.parseUpdate(withoutByteOrderMark(text), DEFAULT_BASE));
    long separators = text.chars().filter(next -> next == '.' || next == ';').count();
    if (separators <= MAX_SEPARATORS_ON_OWN_STACK) {
      return parse.get();
    }
    // Jena recurses once for each triple and each operation, so long data needs a long stack.
    return onOwnStack(BASE_STACK_BYTES + STACK_BYTES_PER_SEPARATOR * separators, parse);
  }

  private static <T> T onOwnStack(long stackBytes, Supplier<T> parse) {
    Thread.Builder roomy = Thread.ofPlatform().daemon().name("deep-parser").stackSize(stackBytes);
    LongConsumer meter = ParseMeter.current();
    try {
      return CompletableFuture.supplyAsync(() -> ParseMeter.during(meter, parse), roomy::start)
          .join();
    } catch (CompletionException failure) {
      throw HindsightException.of(failure);
    }
  }

  private static String withoutByteOrderMark(String text) {
    return text.startsWith("\uFEFF") ? text.substring(1) : text;
  }

  static ParsedQuery parseInFull(String text, String base) {
    return translate(text, base).checked();
  }

  static Translation translate(String text, String base) {
    return withRoomForChains(() -> Translator.translate(JenaParser.parse(text, base)));
  }

  private static Translation translate(QueryText query, boolean merging) {
    return translate(query.text(), query.base(), new Bindings(query.bindings()), merging);
  }

  static Translation translate(String text, String base, Bindings bindings) {
    return translate(text, base, bindings, false);
  }

  private static Translation translate(
      String text, String base, Bindings bindings, boolean merging) {
    return withRoomForChains(
        () ->
            Translator.translate(
                JenaParser.parse(withoutByteOrderMark(text), base, bindings),
                new Names().binding(bindings).merging(merging)));
  }

  /** A chain within the limits must not depend on the caller's stack. The work may run twice. */
  public static <T> T withRoomForChains(Supplier<T> work) {
    try {
      return work.get();
    } catch (StackOverflowError _) {
      return onOwnStack(CHAIN_STACK_BYTES, () -> withinStack(work));
    }
  }

  /** Jena recurses on a long chain such as {@code 1+1+...}, which no count of brackets reveals. */
  static <T> T withinStack(Supplier<T> work) {
    try {
      return work.get();
    } catch (StackOverflowError overflow) {
      throw new HindsightException(
          ErrorCode.LIMIT_EXCEEDED, "the text has too long a chain of operators or patterns");
    }
  }
}
