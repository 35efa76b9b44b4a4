package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.JoinTable;
import dev.hindsight.operators.Sink;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.sparql.ServiceBody;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run's SERVICE at one endpoint. It may take many requests, which must add up to one call.
 *
 * <p>An answer is <em>unique</em> if it holds blank nodes, whose labels mean nothing in another
 * answer, or if the endpoint chose its rows. A call may use only one such answer. Under SILENT it
 * succeeds or fails as a whole.
 *
 * <p>A call whose rows give {@linkplain ServiceBody#takesArgument arguments} has no whole answer:
 * without them, an endpoint finds something else.
 */
final class ServiceCall {
  private static final int KEYS_PER_REQUEST = 200;

  /** With more keys than this, it is tried once whether the whole answer is small. */
  private static final int MANY_KEYS = 2000;

  private static final int SMALL_ANSWER_ROWS = 50_000;
  private static final int UNIQUE_ANSWER_ROWS = 250_000;
  private static final long MAX_TRIAL_MILLIS = 60_000;
  private static final int TERM_BYTES = 64;

  /** The solutions for a request's keys. Its table's memory is reserved. */
  private record Answer(JoinTable table, boolean unique) {}

  private final QueryRun run;
  private final RemoteService remote;
  private final List<String> names;
  private final int[] slots;
  private final Set<String> arguments;
  private final Leaves.ServiceUse use;
  private final boolean silent;
  private final boolean chooses;

  /** The solutions for any key. */
  private @Nullable Answer whole;

  /** Their columns, while the run has forgotten their ids. */
  private @Nullable Term @Nullable [][] written;

  private int writtenRows;
  private long writtenBytes;
  private long keys;
  private boolean triedSmall;
  private boolean usedAny;
  private boolean usedUnique;

  /** Whether computed text beyond ASCII is a key too, since the whole answer cannot be had. */
  private boolean outlinesText;

  ServiceCall(
      QueryRun run,
      RemoteService remote,
      List<String> names,
      int[] slots,
      Set<String> arguments,
      Leaves.ServiceUse use,
      boolean silent) {
    this.run = run;
    this.remote = remote;
    this.names = names;
    this.slots = slots;
    this.arguments = arguments;
    this.use = use;
    this.silent = silent;
    chooses = remote.chooses();
  }

  boolean join(Batch input, Sink sink) {
    recall();
    BitSet joined = new BitSet();
    for (boolean asks = whole == null; asks; ) {
      List<ServiceRequest> requests =
          ServiceRequest.of(run, input, names, slots, outlinesText ? Set.of() : remote.computed());
      requests.forEach(request -> requireArguments(request, input));
      // Not reserved by the run, which forgets its reservations along with its terms.
      try (MemoryAccount.Holding held = run.account().open()) {
        held.resize(
            requests.stream().mapToLong(ServiceRequest::bytes).sum()
                + (long) Integer.BYTES * input.size() * input.columns().length);
        Round round = new Round(requests);
        while (round.ask()) {
          if (!round.passOn(input, joined, sink)) {
            return false;
          }
        }
        asks = round.startsOver;
      }
    }
    Batch rest = input.where(row -> !joined.get(row));
    return rest.size() == 0 || requireNonNull(whole).table.join(run, rest, sink);
  }

  /** Any other value that cannot be written as a key is left to the join here. */
  private void requireArguments(ServiceRequest request, Batch input) {
    for (String name : arguments) {
      int slot = slots[names.indexOf(name)];
      if (!request.keys().variables().contains(name)
          && IntStream.of(request.rows())
              .anyMatch(row -> input.value(slot, row) != Terms.UNBOUND)) {
        throw remote.failed(
            ErrorCode.SERVICE_FAILED,
            "it needs the value of ?" + name + ", which cannot be written in a query");
      }
    }
  }

  /** The requests for one batch of the input. */
  private final class Round {
    private final Deque<ServiceRequest> waiting;
    private final List<ServiceRequest> asked = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();
    private int step = KEYS_PER_REQUEST;

    /** Whether it has passed nothing on, and other keys must be tried. */
    private boolean startsOver;

    Round(List<ServiceRequest> requests) {
      waiting = new ArrayDeque<>(requests);
      keys += requests.stream().mapToInt(ServiceRequest::size).sum();
    }

    /** Whether there are answers to pass on. If not, any rows that are left join the whole one. */
    boolean ask() {
      try {
        if (waiting.stream().anyMatch(request -> request.keys().variables().isEmpty())) {
          Answer all = fetch(ServiceKeys.NONE, use.limit(), run.query().deadline());
          if (all == null && !outlinesText && !remote.computed().isEmpty()) {
            outlinesText = true;
            startsOver = true;
            return false;
          }
          settle(all, true);
        } else if (!triedSmall && !usedUnique && keys > (silent ? KEYS_PER_REQUEST : MANY_KEYS)) {
          triedSmall = true;
          tryForWhole(deadline -> fetchBelow(SMALL_ANSWER_ROWS, deadline));
        }
        // Until some solutions have gone on, SILENT can still excuse a failure.
        while (whole == null && !waiting.isEmpty() && (answers.isEmpty() || (silent && !usedAny))) {
          askNext();
        }
      } catch (HindsightException failure) {
        excuse(failure);
      }
      if (whole != null) {
        clear();
      }
      return !answers.isEmpty();
    }

    private void askNext() {
      ServiceRequest all = waiting.removeFirst();
      ServiceRequest request = all.part(0, Math.min(all.size(), step));
      Answer answer = fetch(request.keys(), Long.MAX_VALUE, run.query().deadline());
      if (answer == null) {
        if (request.size() == 1) {
          throw remote.cutShort();
        }
        step = (request.size() + 3) / 4;
        waiting.addFirst(all);
        return;
      }
      if (answer.unique && !usedUnique) {
        // No later answer could be added to this one, so ask for as much as can be had at once.
        tryForWhole(ServiceCall.this::fetchIfNotHuge);
        Answer wider =
            whole != null || request.size() == all.size()
                ? null
                : trial(deadline -> fetch(all.keys(), Long.MAX_VALUE, deadline));
        if (wider != null) {
          release(answer);
          answer = wider;
          request = all;
        }
      }
      asked.add(request);
      answers.add(answer);
      if (whole == null) {
        admit(answer);
      }
      if (request.size() < all.size()) {
        waiting.addFirst(all.part(request.size(), all.size()));
      }
    }

    boolean passOn(Batch input, BitSet joined, Sink sink) {
      usedAny = true;
      boolean wanted = true;
      for (int at = 0; wanted && at < answers.size(); at++) {
        int[] rows = asked.get(at).rows();
        IntStream.of(rows).forEach(joined::set);
        wanted = answers.get(at).table.join(run, input.select(rows, rows.length), sink);
      }
      clear();
      return wanted;
    }

    private void clear() {
      answers.forEach(ServiceCall.this::release);
      answers.clear();
      asked.clear();
    }
  }

  private void settle(@Nullable Answer answer, boolean needed) {
    if (answer != null) {
      admit(answer);
      whole = answer;
    } else if (needed) {
      throw remote.cutShort();
    }
  }

  /** The endpoint is well, so SILENT does not excuse this. */
  private void admit(Answer answer) {
    if (answer.unique && usedUnique) {
      throw remote.failed(
          ErrorCode.LIMIT_EXCEEDED,
          "its solutions are too many for one answer, and those of several cannot be put together,"
              + (chooses ? " since it chooses them anew" : " since they hold blank nodes")
              + "; narrow the pattern inside SERVICE");
    }
    usedUnique |= answer.unique;
  }

  /** Under SILENT, an endpoint that fails gives the one solution that binds nothing. */
  private void excuse(HindsightException failure) {
    if (!silent || !isOfEndpoint(failure)) {
      throw failure;
    }
    run.query().deadline().check();
    if (usedAny) {
      throw new HindsightException(
          ErrorCode.SERVICE_FAILED,
          failure.getMessage() + "; SILENT cannot undo the solutions that it gave before");
    }
    whole = new Answer(table(new int[slots.length][1], 1), false);
  }

  private static boolean isOfEndpoint(HindsightException failure) {
    return failure.code() == ErrorCode.SERVICE_FAILED
        || failure.code() == ErrorCode.ADDRESS_NOT_ALLOWED;
  }

  /**
   * A request that the call can do without. Null if it fails, or takes much of the query's time.
   */
  private @Nullable Answer trial(Function<Deadline, @Nullable Answer> request) {
    Deadline own = run.query().deadline();
    try {
      return request.apply(
          Deadline.afterMillis(Math.min(MAX_TRIAL_MILLIS, own.remainingMillis() / 4)));
    } catch (HindsightException failure) {
      if (!isOfEndpoint(failure) && failure.code() != ErrorCode.DEADLINE) {
        throw failure;
      }
      own.check();
      return null;
    }
  }

  private void tryForWhole(Function<Deadline, @Nullable Answer> request) {
    if (arguments.isEmpty()) {
      settle(trial(request), false);
    }
  }

  private @Nullable Answer fetchIfNotHuge(Deadline deadline) {
    return remote.hasMoreThan(UNIQUE_ANSWER_ROWS, deadline)
        ? null
        : fetchBelow(UNIQUE_ANSWER_ROWS + 1, deadline);
  }

  private @Nullable Answer fetchBelow(int rows, Deadline deadline) {
    Answer answer = fetch(ServiceKeys.NONE, rows, deadline);
    if (answer != null && answer.table.size() >= rows) {
      release(answer);
      return null;
    }
    return answer;
  }

  /** Null if the endpoint cut its answer short. */
  private @Nullable Answer fetch(ServiceKeys some, long limit, Deadline deadline) {
    JoinTable table = new JoinTable(slots);
    RemoteService.End end = null;
    try {
      end =
          remote.read(
              some,
              limit,
              deadline,
              page -> {
                table.addAll(page.columns(), page.size());
                run.reserve(JoinTable.bytes(slots.length, page.size()));
                return true;
              });
    } finally {
      if (end != RemoteService.End.WHOLE) {
        run.release(JoinTable.bytes(slots.length, table.size()));
      }
    }
    if (end == RemoteService.End.AGAIN) {
      return fetch(some, limit, deadline);
    }
    return end == RemoteService.End.WHOLE ? new Answer(table, chooses || hasBlank(table)) : null;
  }

  /** One that the rest of the query never reads does no harm. */
  private boolean hasBlank(JoinTable table) {
    return IntStream.range(0, slots.length)
        .filter(column -> use.live().test(slots[column]))
        .flatMap(column -> Arrays.stream(table.columns()[column], 0, table.size()))
        .anyMatch(id -> id != Terms.UNBOUND && run.terms().term(id).kind() == TermKind.BLANK);
  }

  private void release(Answer answer) {
    run.release(JoinTable.bytes(slots.length, answer.table.size()));
  }

  private JoinTable table(int[][] columns, int rows) {
    JoinTable table = new JoinTable(slots);
    table.addAll(columns, rows);
    run.reserve(JoinTable.bytes(slots.length, rows));
    return table;
  }

  /** The run is about to forget its terms. The whole answer stays unless it can be had again. */
  void giveUpIds() {
    if (whole != null && written == null && (whole.unique || silent)) {
      int[][] columns = whole.table.columns();
      writtenRows = whole.table.size();
      written = new Term[slots.length][writtenRows];
      for (int column = 0; column < slots.length; column++) {
        for (int row = 0; row < writtenRows; row++) {
          int id = columns[column][row];
          Term term = id == Terms.UNBOUND ? null : run.terms().term(id);
          written[column][row] = term;
          writtenBytes += term == null ? Long.BYTES : TERM_BYTES + term.bytes().length;
        }
      }
    } else if (whole != null) {
      keys = 0;
      triedSmall = false;
    }
    whole = null;
  }

  /** The memory that it holds after {@link #giveUpIds}. */
  long lastingBytes() {
    return writtenBytes;
  }

  private void recall() {
    if (whole == null && written != null) {
      int[][] columns = new int[slots.length][writtenRows];
      for (int column = 0; column < slots.length; column++) {
        for (int row = 0; row < writtenRows; row++) {
          Term term = written[column][row];
          columns[column][row] = term == null ? Terms.UNBOUND : run.terms().intern(term);
        }
      }
      whole = new Answer(table(columns, writtenRows), true);
    }
  }
}
