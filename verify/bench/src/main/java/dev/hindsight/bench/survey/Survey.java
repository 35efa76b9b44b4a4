package dev.hindsight.bench.survey;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.survey.Task.Request;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads items of each size, times every task on them, and prints a table. */
public final class Survey {
  /** Items in each file that is loaded at the start, and graphs in each update. */
  private static final int FILE_ITEMS = 10_000;

  private static final int UPDATE_GRAPHS = 200;
  private static final int LEAST_PARTS = 2;

  private final SurveyTarget surveyTarget;
  private final @Nullable SurveyTarget peer;
  private final Duration each;

  /**
   * Prepares a survey.
   *
   * @param peer takes turns with the server. A request that it fails or gets wrong is only noted
   * @param each a task is repeated until it has taken this long at one size, on each server
   */
  public Survey(SurveyTarget surveyTarget, @Nullable SurveyTarget peer, Duration each) {
    this.surveyTarget = surveyTarget;
    this.peer = peer;
    this.each = each;
  }

  /** Runs the tasks whose names match. It throws at the server's first wrong or missing answer. */
  public void run(List<Integer> sizes, Pattern only, PrintWriter out) throws IOException {
    List<Items> inputs = new ArrayList<>();
    for (int size : sizes) {
      Items items = new Items("urn:survey:" + RealTime.epochMillis() + "/", size);
      fill(surveyTarget, items);
      if (peer != null) {
        fill(peer, items);
      }
      inputs.add(items);
    }
    out.print("| Median in ms (runs) |");
    sizes.forEach(
        size ->
            out.printf(
                Locale.ROOT, peer == null ? " N = %,d |" : " N = %,d | Peer | Ratio |", size));
    out.println("\n|---|" + "---:|".repeat(sizes.size() * (peer == null ? 1 : 3)));
    List<List<Task>> tasks = inputs.stream().map(Tasks::of).toList();
    for (int index = 0; index < tasks.getFirst().size(); index++) {
      String name = tasks.getFirst().get(index).name();
      if (only.matcher(name).find()) {
        StringBuilder line = new StringBuilder("| " + name + " |");
        for (int size = 0; size < sizes.size(); size++) {
          line.append(' ')
              .append(measure(tasks.get(size).get(index), inputs.get(size)))
              .append(" |");
        }
        out.println(line);
        out.flush();
      }
    }
  }

  private static void fill(SurveyTarget target, Items items) throws IOException {
    int parts = Math.max(LEAST_PARTS, Math.ceilDiv(items.count(), FILE_ITEMS));
    for (int part = 0; part < parts; part++) {
      target.load(items.turtle(part, parts), "ttl", part);
    }
    for (int from = 0; from < items.documents(); from += UPDATE_GRAPHS) {
      target.update(
          items.prologue()
              + IntStream.range(from, Math.min(items.documents(), from + UPDATE_GRAPHS))
                  .mapToObj(number -> Items.document(number, 0))
                  .collect(Collectors.joining("\n", "INSERT DATA { ", " }")));
    }
  }

  /** The runs of one task on one server. */
  private final class Timings {
    final List<Long> nanos = new ArrayList<>();
    long spentNanos;

    boolean isDone() {
      return !nanos.isEmpty() && spentNanos >= each.toNanos();
    }

    void run(SurveyTarget target, Task task, Items items) throws IOException {
      long start = RealTime.nanos();
      nanos.add(send(target, task.requests().apply(nanos.size() + 1), items));
      spentNanos += RealTime.nanos() - start;
    }

    double millis() {
      return nanos.stream().sorted().toList().get(nanos.size() / 2) / 1e6;
    }

    @Override
    public String toString() {
      return String.format(
          Locale.ROOT, millis() < 10 ? "%.2f (%,d)" : "%,.0f (%,d)", millis(), nanos.size());
    }
  }

  private String measure(Task task, Items items) throws IOException {
    Timings own = new Timings();
    Timings other = new Timings();
    String failure = null;
    while (!own.isDone() || (peer != null && failure == null && !other.isDone())) {
      if (peer != null && failure == null && other.spentNanos < own.spentNanos) {
        try {
          other.run(peer, task, items);
        } catch (IOException failed) {
          failure = failed instanceof WrongAnswer ? "wrong" : "fails";
        }
        continue;
      }
      try {
        own.run(surveyTarget, task, items);
      } catch (IOException failed) {
        throw new IOException(
            task.name() + ", N = " + items.count() + ": " + failed.getMessage(), failed);
      }
    }
    if (peer == null) {
      return own.toString();
    }
    return failure != null
        ? own + " | " + failure + " |"
        : String.format(Locale.ROOT, "%s | %s | %.2f", own, other, own.millis() / other.millis());
  }

  /** Returns the nanoseconds that the request took, without those of a later check. */
  private static long send(SurveyTarget target, Request request, Items items) throws IOException {
    return switch (request) {
      case Request.Rows(String query, String format, long names) -> {
        MarkCounter answer = new MarkCounter();
        long nanos = target.query(items.prologue() + query, format, answer);
        require(names, answer.marks);
        yield nanos;
      }
      case Request.Table(String query, List<String> lines) -> {
        ByteArrayOutputStream answer = new ByteArrayOutputStream();
        long nanos = target.query(items.prologue() + query, "csv", answer);
        require(lines, answer.toString(UTF_8).replace("\"", "").lines().skip(1).toList());
        yield nanos;
      }
      case Request.Update(String text, Request.Table check) -> {
        long nanos = target.update(items.prologue() + text);
        send(target, check, items);
        yield nanos;
      }
      case Request.After(Request first, Request timed) -> {
        send(target, first, items);
        yield send(target, timed, items);
      }
      case Request.Load(String text, String format, Request.Table check) -> {
        long nanos = target.load(text, format, 0);
        send(target, check, items);
        yield nanos;
      }
    };
  }

  private static final class WrongAnswer extends IOException {
    WrongAnswer(String message) {
      super(message);
    }
  }

  private static void require(Object expected, Object actual) throws IOException {
    if (!expected.equals(actual)) {
      throw new WrongAnswer("a wrong answer: " + actual + " in place of " + expected);
    }
  }

  private static final class MarkCounter extends OutputStream {
    long marks;

    @Override
    public void write(int next) {
      marks += next == Items.MARK ? 1 : 0;
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      for (int at = from; at < from + length; at++) {
        write(bytes[at]);
      }
    }
  }
}
