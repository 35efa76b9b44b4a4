package dev.hindsight.bench.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.answer.Fingerprint;
import dev.hindsight.bench.answer.JsonResults;
import dev.hindsight.bench.graph.Dice;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.shape.Zipf;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** One run of the workload: its viewers, its writes, and the checks of what they get. */
public final class Dashboards {
  public static final int PANELS = 14;
  public static final Duration REFRESH = Duration.ofSeconds(5);

  /** The share of refreshes before which the viewer chooses again. */
  private static final double CHOICE_SHARE = 0.1;

  /** The share of choices whose period is typed in, and so has hardly been seen before. */
  private static final double NEW_SHARE = 0.2;

  private static final int LEAST_DAYS = 90;

  /** The periods on the menu, as years from and before, the most popular first. */
  private static final int[][] PERIODS = {
    {2024, 2100}, {2020, 2100}, {2023, 2100}, {2024, 2025}, {2015, 2100},
    {2023, 2024}, {2022, 2023}, {2021, 2022}, {2020, 2021}, {2015, 2020}
  };

  private static final Zipf PERIOD_SHARES = new Zipf(PERIODS.length, 1);
  private static final String PREFIXES =
      """
      PREFIX ae: <%s>
      PREFIX v: <https://data.example.org/pharma/vocab/>
      PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
      PREFIX skos: <http://www.w3.org/2004/02/skos/core#>
      PREFIX xsd: <%s>
      """
          .formatted(Reports.VOCABULARY, Reports.XSD);

  /** A panel with its constants. */
  public final class PanelQuery {
    private final String shape;
    private final Panel panel;
    private final Selection selection;
    private final byte[] form;

    private PanelQuery(String shape, Panel panel, Selection selection) {
      this.shape = shape;
      this.panel = panel;
      this.selection = selection;
      this.form = ("query=" + URLEncoder.encode(text(), UTF_8)).getBytes(UTF_8);
    }

    public String shape() {
      return shape;
    }

    public byte[] form() {
      return form;
    }

    /** Has a response checked. {@code leastVersion} is from before the request was sent. */
    public void answered(
        byte[] body, int length, long version, long leastVersion, boolean measured) {
      Answer answer = JsonResults.read(body, length, model.numbers());
      checker.add(
          new Checker.Sighting(this, answer, version, leastVersion, history.begun(), measured));
    }

    String text() {
      return PREFIXES + panel.text(reports, selection);
    }

    Answer expected(Model at) {
      return panel.answer(at, selection);
    }
  }

  /** A client that keeps one dashboard open. */
  public final class Viewer {
    private final Dashboard dashboard;
    private final SplittableRandom random;
    private final long phaseNanos;
    private List<PanelQuery> panels;

    private Viewer(int number) {
      this.dashboard = dashboards.get(number % dashboards.size());
      this.random = new SplittableRandom(Dice.roll(reports.graph().seed(), number));
      this.phaseNanos = random.nextLong(REFRESH.toNanos());
      this.panels = choose();
    }

    /** When its first refresh is due, after the run's start. */
    public long phaseNanos() {
      return phaseNanos;
    }

    /** The panels of the next refresh, which are all due at once. */
    public List<PanelQuery> refresh() {
      List<PanelQuery> due = panels;
      if (random.nextDouble() < CHOICE_SHARE) {
        panels = choose();
      }
      return due;
    }

    private List<PanelQuery> choose() {
      int subject = dashboard.subjects().rank(random.nextDouble());
      Selection selection = onMenu(subject, PERIOD_SHARES.rank(random.nextDouble()));
      if (random.nextDouble() < NEW_SHARE) {
        // Not seeded, or a second run would find these already learned.
        ThreadLocalRandom typed = ThreadLocalRandom.current();
        int first = typed.nextInt(Reports.FIRST_DAY + 365, Reports.END_DAY - LEAST_DAYS);
        selection =
            new Selection(subject, first, typed.nextInt(first + LEAST_DAYS, Reports.END_DAY));
      }
      Selection chosen = selection;
      return dashboard.panels().entrySet().stream()
          .map(panel -> new PanelQuery(panel.getKey(), panel.getValue(), chosen))
          .toList();
    }
  }

  private final Reports reports;
  private final List<Dashboard> dashboards;
  private final History history;
  private final Model model;
  private final List<Viewer> viewers;
  private final Checker checker;

  /** Reads what earlier runs have changed, and computes the answers that are needed first. */
  public Dashboards(Reports reports, Server server, int viewers) throws IOException {
    this.reports = reports;
    this.dashboards = Dashboard.all(reports);
    this.history = new History(reports, server);
    this.model =
        new Model(
            reports,
            history.revisions(),
            hasVersions() ? Fingerprint.Numbers.BY_TYPE_AND_VALUE : Fingerprint.Numbers.BY_VALUE);
    this.viewers = IntStream.range(0, viewers).mapToObj(Viewer::new).toList();
    this.viewers.forEach(viewer -> viewer.panels.forEach(panel -> panel.expected(model)));
    this.checker = new Checker(model, history);
  }

  /** Each shape's query for the most popular constants, by its name. */
  public static Map<String, String> examples(Reports reports) {
    Map<String, String> texts = new LinkedHashMap<>();
    for (Dashboard dashboard : Dashboard.all(reports)) {
      dashboard
          .panels()
          .forEach((name, panel) -> texts.put(name, PREFIXES + panel.text(reports, onMenu(0, 0))));
    }
    return texts;
  }

  /** Whether the server names versions, without which no answer can be checked beside writes. */
  public boolean hasVersions() {
    return history.lastAcknowledged() != Server.NO_VERSION;
  }

  public List<Viewer> viewers() {
    return viewers;
  }

  public History history() {
    return history;
  }

  /** The oldest version that a panel may read if it is sent now. */
  public long leastVersion() {
    return history.lastAcknowledged();
  }

  /** Once every request has its outcome, adds the results of the checks to the run's report. */
  public void finish(Report report) {
    checker.finish(report);
  }

  private static Selection onMenu(int subject, int period) {
    return new Selection(
        subject,
        (int) LocalDate.of(PERIODS[period][0], 1, 1).toEpochDay(),
        (int) LocalDate.of(PERIODS[period][1], 1, 1).toEpochDay());
  }
}
