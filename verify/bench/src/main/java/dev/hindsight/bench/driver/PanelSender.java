package dev.hindsight.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.dashboard.Dashboards;
import dev.hindsight.bench.dashboard.History;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.report.Tally.Count;
import dev.hindsight.bench.report.Tally.Served;
import io.netty.handler.codec.http.HttpResponse;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One event loop's share of the dashboards: their panels, and the writes of reports. */
final class PanelSender {
  private final Pool pool;
  private final Score score;
  private final Viewing viewing;
  private final Dashboards dashboards;
  private final byte[] fields;
  private final SplittableRandom random;

  PanelSender(Pool pool, Score score, Viewing viewing, SplittableRandom random) {
    this.pool = pool;
    this.score = score;
    this.viewing = viewing;
    this.dashboards = viewing.dashboards();
    this.fields = viewing.fields().getBytes(UTF_8);
    this.random = random;
  }

  /** Starts, on the loop, as the one with that index among so many. */
  void start(long startNanos, int index, int loops) {
    List<Dashboards.Viewer> viewers = dashboards.viewers();
    for (int i = index; i < viewers.size(); i += loops) {
      Dashboards.Viewer viewer = viewers.get(i);
      new Arrivals(
              pool,
              score,
              Dashboards.REFRESH::toNanos,
              due -> viewer.refresh().forEach(query -> pool.submit(new Read(due, query))))
          .start(startNanos + viewer.phaseNanos());
    }
    if (viewing.writeRate() > 0) {
      Arrivals.poisson(
              pool,
              score,
              viewing.writeRate() / loops,
              random,
              due -> pool.submit(new Update(due, dashboards.history().next(random))))
          .start(startNanos);
    }
  }

  private final class Read extends Request {
    private final Dashboards.PanelQuery query;
    private final long leastVersion = dashboards.leastVersion();

    Read(long due, Dashboards.PanelQuery query) {
      super(PanelSender.this.score, due, Tallies.PANELS, query.form(), fields);
      this.query = query;
    }

    @Override
    Consumer<Tally> succeeded(HttpResponse head, byte[] body, int length) {
      query.answered(body, length, version(head), leastVersion, isMeasured());
      Served served = Served.of(head.headers().get(SERVED));
      return tally -> {
        if (served != null) {
          tally.servedBy(served);
        }
        tally.count(Count.BYTES, length);
      };
    }

    @Override
    void ended(Consumer<Tally> outcome) {
      if (isMeasured()) {
        outcome.accept(score.report.shapes.get(query.shape()));
      }
    }
  }

  private final class Update extends Request {
    private final History.Write write;

    Update(long due, History.Write write) {
      super(PanelSender.this.score, due, Tallies.REPORT_WRITES, write.form(), NO_FIELDS);
      this.write = write;
    }

    @Override
    Consumer<Tally> succeeded(HttpResponse head, byte[] body, int length) {
      write.acknowledged(version(head));
      return _ -> {};
    }

    @Override
    void unanswered(boolean refused) {
      if (refused) {
        write.refused();
      } else {
        write.unknown();
      }
    }
  }
}
