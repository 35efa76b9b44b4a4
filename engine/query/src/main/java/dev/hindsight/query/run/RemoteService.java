package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.Sink;
import dev.hindsight.query.Endpoints;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of one SERVICE at one endpoint, and the queries that are made of it.
 *
 * <p>Public endpoints stop at some number of rows, and many do not say so. After each answer, the
 * endpoint is asked how many solutions there are.
 *
 * <p>Some match a key by its value, and give it back as it was sent: 007 for their 7. An endpoint
 * that also finds a key in an odd spelling gets no more such keys, but a filter on their text.
 */
final class RemoteService {
  /** Stands in a key for a blank node, which likewise equals no term of the endpoint's. */
  static final Term STRANGER = Term.iri("urn:uuid:" + UUID.randomUUID());

  private static final String SELECT = "SELECT * WHERE ";

  /** In each, chance looks like a limit once in four times at most. */
  private static final int ROUNDS_AGAINST_CHANCE = 10;

  /** It stands for no limit, where an endpoint has a default one. */
  private static final long MOST_ROWS = 1_000_000_000;

  private static final String COUNT = "hindsight_count";

  /** It stands beside a body's own variables, so no body may know its name. */
  private static final String KEY =
      "hindsight_key_" + Long.toHexString(new SecureRandom().nextLong());

  /** A body has spaces between its tokens, and one form of string. */
  private static final Pattern STRING = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"");

  /** The choices that pick rows, and not only values. */
  private static final Pattern PICKS = Pattern.compile("(?i) (RAND|LIMIT|OFFSET|REDUCED) ");

  /** An answer is not held up for longer by the count before it. */
  private static final long COUNT_MILLIS = 5000;

  /** An inner group, an assignment, or a label that may not be written twice. */
  private static final Pattern NOT_PLAIN = Pattern.compile("(?i) (\\{|BIND |_:)");

  /** A variable that begins a triple whose predicate is no path, and so is never a literal. */
  private static final Pattern SUBJECT =
      Pattern.compile("(?:^\\{| \\.) [?$](\\S++) (?:<\\S++|a|[?$]\\S++) (?![*?+/|] )");

  /** How the reading of an answer ended. */
  enum End {
    WHOLE,
    CUT_SHORT,
    /** It has shown how the endpoint must be asked. Asking again does better. */
    AGAIN,
    UNWANTED
  }

  /** Values for some of the body's variables. With no variables, it asks for the whole answer. */
  record Keys(List<String> variables, List<List<Term>> rows) {
    static final Keys NONE = new Keys(List.of(), List.of());

    private List<Integer> columns(Predicate<String> wanted) {
      return IntStream.range(0, variables.size())
          .filter(at -> wanted.test(variables.get(at)))
          .boxed()
          .toList();
    }

    private Keys without(Set<String> dropped) {
      List<Integer> kept = columns(name -> !dropped.contains(name));
      return kept.size() == variables.size()
          ? this
          : new Keys(
              kept.stream().map(variables::get).toList(),
              rows.stream().map(row -> kept.stream().map(row::get).toList()).distinct().toList());
    }

    /** Whether an endpoint might take one for another term, as 007 for 7. */
    private boolean mayBeRespelled() {
      return rows.stream()
          .flatMap(List::stream)
          .anyMatch(term -> term.kind() != TermKind.IRI || term.text().contains("/."));
    }

    /** Whether a solution has the very terms of the key that caused it. */
    private boolean owns(Map<String, Term> solution) {
      int row = Math.floorDiv(numberOf(solution), StringSpellings.MOST);
      List<Term> key = row >= 0 && row < rows.size() ? rows.get(row) : List.of();
      return IntStream.range(0, key.size())
          .allMatch(
              at -> key.get(at).equals(solution.getOrDefault(variables.get(at), key.get(at))));
    }
  }

  /** That of the key and the spelling which caused a solution, or -1. */
  private static int numberOf(Map<String, Term> solution) {
    Term number = solution.get(KEY);
    return number != null && number.text().matches("\\d{1,9}")
        ? Integer.parseInt(number.text())
        : -1;
  }

  /** A variable, and a datatype of its keys. */
  private record Trial(String variable, @Nullable String datatype) {}

  private final QueryRun run;
  private final String address;
  private final List<String> names;
  private final String prologue;
  private final String body;

  /** The variables whose keys the endpoint may have given back in place of its own terms. */
  private final Set<String> echoed = new HashSet<>();

  private final Set<Trial> tried = new HashSet<>();

  /** Whether strings are sent in both {@link StringSpellings}. */
  private boolean spellsTwice = true;

  /** Whether the endpoint says that they are two terms. Null until it is asked. */
  private @Nullable Boolean tellsSpellings;

  /** Whether an answer may have been shorter than the next, which then had a limit of its own. */
  private boolean hasGrown;

  RemoteService(QueryRun run, String address, String query, List<String> names) {
    this.run = run;
    this.address = address;
    this.names = names;
    prologue = query.substring(query.indexOf('\n') + 1, query.indexOf(SELECT));
    body = query.substring(query.indexOf(SELECT) + SELECT.length());

    hasGrown = run.isRetry();
  }

  /** Whether the endpoint, asked twice, might give other solutions though its data is the same. */
  boolean chooses() {
    return RemoteChoices.areIn(withoutStrings());
  }

  /** Whether even the number of its solutions may be a matter of chance. */
  private boolean isRandom() {
    return chooses() && hasWord(PICKS);
  }

  private boolean hasWord(Pattern words) {
    return words(words).find();
  }

  private Matcher words(Pattern words) {
    return words.matcher(withoutStrings());
  }

  private String withoutStrings() {
    return STRING.matcher(body).replaceAll("");
  }

  /** Passes on the solutions for some keys, with a column for each of the body's variables. */
  End read(Keys asked, long limit, Deadline deadline, Sink sink) {
    return read(asked, limit, hasGrown, deadline, sink);
  }

  /** The same for all solutions, to a sink that cannot give them back. */
  End stream(long limit, Deadline deadline, Sink sink) {
    return read(Keys.NONE, limit, true, deadline, sink);
  }

  private End read(Keys asked, long limit, boolean countsFirst, Deadline deadline, Sink sink) {
    if (tellsSpellings == null
        && asked.rows.stream().anyMatch(key -> spellingsOf(key).size() > 1)) {
      tellsSpellings =
          ask(SELECT + StringSpellings.ARE_ONE, deadline, page -> page.size() == 1) == 0;
      spellsTwice = tellsSpellings || !chooses();
    }
    Keys keys = asked.without(echoed);
    String pattern =
        keys.equals(asked)
            ? pattern(keys)
            : "{ " + lookUp(asked) + pattern(keys) + filters(asked) + " }";
    Map<Trial, Map<String, Term>> samples = new HashMap<>();
    StringSpellings spellings = new StringSpellings();
    boolean mayRepeat =
        !Boolean.TRUE.equals(tellsSpellings)
            && keys.rows.stream().anyMatch(key -> spellingsOf(key).size() > 1);
    // Data that grows gives at least what was counted before, and an endpoint's own limit does not.
    long counted = countsFirst && !isRandom() ? count(pattern, limit, deadline) : Long.MAX_VALUE;
    long stated = hasGrown ? Math.min(limit, MOST_ROWS) : limit;
    long rows =
        ask(
            SELECT + pattern + (stated == Long.MAX_VALUE ? "" : " LIMIT " + stated),
            deadline,
            page -> {
              List<Map<String, Term>> own =
                  page.stream()
                      .filter(keys::owns)
                      .filter(
                          solution ->
                              !mayRepeat
                                  || spellings.isNew(
                                      idsOf(solution),
                                      Math.floorMod(numberOf(solution), StringSpellings.MOST)))
                      .toList();
              own.forEach(solution -> sample(keys, solution, samples));
              return !spellings.mayMissRepeats() && (own.isEmpty() || sink.accept(batchOf(own)));
            });
    if (spellings.mayMissRepeats()) {
      spellsTwice = false;
      return End.AGAIN;
    }

    if (rows < 0) {
      return End.UNWANTED;
    }
    int known = echoed.size();
    samples.forEach((trial, solution) -> tryRespelled(trial, keys, solution, deadline));
    if (echoed.size() > known) {
      return End.AGAIN;
    }
    End end =
        rows > 0 && rows < limit && rows != counted
            ? endOf(pattern, rows, rows > counted, deadline)
            : End.WHOLE;
    if (end == End.CUT_SHORT && spellings.sawRepeat()) {
      spellsTwice = false;
      return End.AGAIN;
    }
    return end;
  }

  private List<String> spellingsOf(List<Term> key) {
    List<String> all = StringSpellings.of(key);
    return spellsTwice ? all : all.subList(0, 1);
  }

  private List<Integer> idsOf(Map<String, Term> solution) {
    return names.stream().map(name -> idOf(solution.get(name))).toList();
  }

  private int idOf(@Nullable Term term) {
    return term == null || term.equals(STRANGER) ? Terms.UNBOUND : run.terms().intern(term);
  }

  /** Keeps a solution for each kind of key that has other spellings, and has not been tried. */
  private void sample(
      Keys keys, Map<String, Term> solution, Map<Trial, Map<String, Term>> samples) {
    for (String variable : keys.variables) {
      Term term = solution.get(variable);
      if (term != null && term.kind().isLiteral()) {
        Trial trial = new Trial(variable, term.datatype());
        if (!tried.contains(trial) && !samples.containsKey(trial) && Respellings.of(term) != null) {
          samples.put(trial, solution);
        }
      }
    }
  }

  private void tryRespelled(Trial trial, Keys keys, Map<String, Term> solution, Deadline deadline) {
    Term odd = requireNonNull(Respellings.of(requireNonNull(solution.get(trial.variable))));
    List<Term> key =
        keys.variables.stream()
            .map(name -> name.equals(trial.variable) ? odd : solution.getOrDefault(name, STRANGER))
            .toList();
    String query = SELECT + pattern(new Keys(keys.variables, List.of(key))) + " LIMIT 1";
    if (ask(query, deadline, page -> !odd.equals(page.getFirst().get(trial.variable))) < 0) {
      echoed.add(trial.variable);
    }
    tried.add(trial);
  }

  /**
   * Spares the endpoint a scan: it finds the body's subjects by the keys, and its own terms by
   * those. It would join any other variable by value too.
   */
  private String lookUp(Keys keys) {
    String subjects =
        words(SUBJECT).results().map(found -> " ?" + found.group(1)).distinct().collect(joining());
    return subjects.isEmpty()
            || hasWord(NOT_PLAIN)
            || chooses()
            || !echoed.containsAll(keys.variables)
        ? ""
        : "{ SELECT DISTINCT" + subjects + " WHERE " + pattern(keys) + " } ";
  }

  /** They pass a solution that leaves the variable unbound. */
  private String filters(Keys keys) {
    StringBuilder text = new StringBuilder();
    for (int at : keys.columns(echoed::contains)) {
      text.append(
          " FILTER(COALESCE(STR(?%s) IN (%s), true))"
              .formatted(
                  keys.variables.get(at),
                  keys.rows.stream()
                      .map(row -> Term.string(row.get(at).text()).toString())
                      .distinct()
                      .collect(joining(", "))));
    }
    return text.toString();
  }

  private String pattern(Keys keys) {
    if (keys.variables.isEmpty()) {
      return body;
    }
    boolean numbered = keys.mayBeRespelled();
    StringBuilder text = new StringBuilder("{ VALUES (");
    keys.variables.forEach(name -> text.append(" ?").append(name));
    text.append(numbered ? " ?" + KEY : "").append(" ) {\n");
    for (int row = 0; row < keys.rows.size(); row++) {
      int number = row * StringSpellings.MOST;
      for (String cells : spellingsOf(keys.rows.get(row))) {
        text.append('(').append(cells).append(numbered ? " " + number++ : "").append(")\n");
      }
    }
    return text.append("} ").append(body).append(" }").toString();
  }

  /**
   * A higher count may only mean that the data has changed since, or that the endpoint has chosen
   * other rows. A limit shows in that no answer is longer, and every count is higher.
   */
  private End endOf(String pattern, long rows, boolean passedCount, Deadline deadline) {
    for (int left = chooses() ? ROUNDS_AGAINST_CHANCE : 1;
        hasMore(pattern, rows, deadline);
        left--) {
      if (left == 0 || (hasGrown && !passedCount && !isRandom())) {
        return End.CUT_SHORT;
      }
      if (ask(SELECT + pattern + " LIMIT " + (rows + 1), deadline, _ -> true) > rows) {
        End end = hasGrown || passedCount ? End.WHOLE : End.AGAIN;
        hasGrown = true;
        return end;
      }
    }
    return End.WHOLE;
  }

  /** The most that there can be, if the endpoint does not say. */
  private long count(String pattern, long limit, Deadline deadline) {
    long[] count = {Long.MAX_VALUE};
    try {
      ask(
          counting(pattern, Math.min(limit, MOST_ROWS)),
          Deadline.afterMillis(Math.min(COUNT_MILLIS, deadline.remainingMillis() / 4)),
          page -> {
            Term number = page.getFirst().get(COUNT);
            if (number != null && number.text().matches("\\d{1,18}")) {
              count[0] = Long.parseLong(number.text());
            }
            return page.size() == 1;
          });
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.SERVICE_FAILED && failure.code() != ErrorCode.DEADLINE) {
        throw failure;
      }
      return Long.MAX_VALUE;
    }
    return count[0];
  }

  private static String counting(String pattern, long most) {
    return "SELECT (COUNT(*) AS ?%s) WHERE { %s%s LIMIT %s }"
        .formatted(COUNT, SELECT, pattern, most);
  }

  boolean hasMoreThan(long rows, Deadline deadline) {
    return hasMore(body, rows, deadline);
  }

  private boolean hasMore(String pattern, long rows, Deadline deadline) {
    try {
      return ask(
              counting(pattern, rows + 1),
              deadline,
              page ->
                  page.stream()
                      .flatMap(solution -> Stream.ofNullable(solution.get(COUNT)))
                      .noneMatch(number -> number.text().equals(Long.toString(rows + 1))))
          < 0;
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.SERVICE_FAILED) {
        throw failure;
      }
      // An endpoint of SPARQL 1.0 cannot count.
      return ask(SELECT + pattern + " LIMIT 1 OFFSET " + rows, deadline, _ -> false) < 0;
    }
  }

  /** Returns how many solutions there were, or -1 if the reader stopped at a page. */
  private long ask(String query, Deadline deadline, Predicate<List<Map<String, Term>>> reader) {
    long rows = 0;
    try (Endpoints.Solutions answer =
        run.federation().endpoints().select(address, prologue + query, deadline, run.account())) {
      for (var page = next(answer); !page.isEmpty(); page = next(answer)) {
        deadline.check();
        rows += page.size();

        if (!reader.test(page)) {
          return -1;
        }
      }
    }
    return rows;
  }

  private List<Map<String, Term>> next(Endpoints.Solutions answer) {
    return run.query().congestion().awaitServer(address, answer::next);
  }

  private Batch batchOf(List<Map<String, Term>> solutions) {
    int[][] columns = new int[names.size()][solutions.size()];
    for (int row = 0; row < solutions.size(); row++) {
      for (int column = 0; column < columns.length; column++) {
        columns[column][row] = idOf(solutions.get(row).get(names.get(column)));
      }
    }
    run.passed(solutions.size());
    return new Batch(columns, solutions.size());
  }

  HindsightException cutShort() {
    return failed(
        ErrorCode.SERVICE_FAILED,
        "it cut its answer short at its own limit; ask it for fewer rows");
  }

  HindsightException failed(ErrorCode code, String why) {
    return new HindsightException(code, "<" + address + "> failed: " + why);
  }
}
