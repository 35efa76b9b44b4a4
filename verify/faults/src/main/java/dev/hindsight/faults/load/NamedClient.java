package dev.hindsight.faults.load;

import static java.util.Objects.requireNonNull;

import dev.hindsight.faults.history.Digest;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import dev.hindsight.faults.load.Gateways.Request;
import dev.hindsight.faults.model.Entries;
import dev.hindsight.faults.model.Requests;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Dashboard panels, each with a named query of its own. A panel is refreshed through any gateway,
 * with the tag that it has, and often waits for a change. Now and then it replaces its query by one
 * of another shape, so a definition that is stale or lost gives a wrong answer.
 */
final class NamedClient {
  static final int PANELS = 24;

  private static final int WAIT_SECONDS = 2;
  private static final List<Shape> SHAPES = List.of(Shape.JOIN, Shape.PARTS, Shape.COUNT);

  /** No topic or source has this number, so it marks the place of the parameter. */
  private static final long MARK = 987_654_321;

  /** For one step at a time. */
  private static final class Panel {
    final String name;
    @Nullable View view;
    String tag = "";
    Digest answer = Digest.NONE;

    Panel(String name) {
      this.name = name;
    }
  }

  private final Gateways gateways;
  private final Recorder recorder;
  private final Requests requests;
  private final RightsClient rights;
  private final List<Integer> masks;
  private final Queue<Panel> idle = new ConcurrentLinkedQueue<>();
  private final AtomicLong names = new AtomicLong();

  /**
   * Stores nothing yet.
   *
   * @param masks those of the stores that its tokens lack, with 0 for all rights
   */
  NamedClient(
      Gateways gateways,
      Recorder recorder,
      Requests requests,
      RightsClient rights,
      List<Integer> masks) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.requests = requests;
    this.rights = rights;
    this.masks = masks;
    Stream.generate(this::newPanel).limit(PANELS).forEach(idle::add);
  }

  private Panel newPanel() {
    return new Panel(requests.tokenName(names.incrementAndGet()));
  }

  boolean step(SplittableRandom random) throws InterruptedException {
    Panel panel = idle.poll();
    if (panel == null) {
      return false;
    }
    if ((panel.view == null || random.nextInt(8) == 0) && !define(panel, random)) {
      // The text may yet be stored, at any time.
      return idle.add(newPanel());
    }
    View view = requireNonNull(panel.view);
    Mode mode = Questions.everyMode(random);
    int wait = panel.tag.isEmpty() || random.nextBoolean() ? 0 : WAIT_SECONDS;
    if (view.hidden() == 0) {
      refresh(panel, mode, wait, List.of());
    } else {
      rights.asReader(
          view.hidden(),
          secret -> refresh(panel, mode, wait, List.of("Authorization", "Bearer " + secret)));
    }
    return idle.add(panel);
  }

  private boolean define(Panel panel, SplittableRandom random) throws InterruptedException {
    Shape shape = SHAPES.get(random.nextInt(SHAPES.size()));
    String base = requests.prefix() + (shape == Shape.COUNT ? "source/" : "topic/");
    panel.view =
        new View(
            shape,
            random.nextInt(shape == Shape.COUNT ? Entries.SOURCES : Entries.TOPICS),
            masks.get(random.nextInt(masks.size())));
    panel.tag = "";
    boolean inValues = random.nextBoolean();
    String query =
        requests
            .query(new View(shape, MARK))
            .replace("<" + base + MARK + ">", inValues ? "?chosen" : "$key");
    String text =
        "#+ parameters: {key: {type: iri, base: \"%s\", list: %s}}\n".formatted(base, inValues)
            + (inValues ? query.replaceFirst("\\{", "{VALUES ?chosen {\\$key} ") : query);
    Request put =
        new Request(
            "PUT",
            "/api/" + panel.name + "?",
            List.of("Content-Type", "application/sparql-query"),
            text);
    return gateways
        .send(gateways.choose(), put, Exchange.DEADLINE_SECONDS, _ -> {})
        .exchange()
        .succeeded();
  }

  /** It posts, since a 404 to a GET would be taken for an empty graph. */
  private Read refresh(Panel panel, Mode mode, int waitSeconds, List<String> credentials)
      throws InterruptedException {
    View view = requireNonNull(panel.view);
    List<String> headers =
        new ArrayList<>(
            List.of("Content-Type", "application/x-www-form-urlencoded", "Accept", "text/csv"));
    headers.addAll(credentials);
    boolean conditional = !panel.tag.isEmpty();
    if (conditional) {
      headers.addAll(List.of("If-None-Match", panel.tag, "Prefer", "wait=" + waitSeconds));
    }
    Request call =
        new Request(
            "POST", "/api/" + panel.name + "?" + mode.parameters(), headers, "key=" + view.key());
    Recorder.Answered got = recorder.send(gateways.choose(), call, view, _ -> {});
    Gateways.Reply reply = got.reply();
    Read.Named named =
        new Read.Named(conditional ? panel.answer : null, waitSeconds, reply.unchanged());
    if (reply.exchange().succeeded() && !reply.unchanged()) {
      panel.tag = reply.tag();
      panel.answer = got.answer();
    }
    return recorder.note(
        new Read(
            view,
            mode,
            reply.exchange(),
            reply.planSource(),
            reply.served(),
            reply.unchanged() ? panel.answer : got.answer(),
            null,
            named));
  }
}
