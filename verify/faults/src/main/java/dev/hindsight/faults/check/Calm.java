package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import java.util.ArrayList;
import java.util.List;

/** A time before which conditions had stayed the same for a minute, and in which they still did. */
record Calm(long from, long to) {
  private static final long SETTLING_MICROS = 60_000_000;

  static List<Calm> of(History history) {
    if (!history.faultsKnown()) {
      return List.of();
    }
    List<Calm> calms = new ArrayList<>();
    long since = history.loadBegan();
    for (Episode episode : history.episodes()) {
      calms.add(new Calm(since + SETTLING_MICROS, episode.start()));
      if (episode.faults().size() == 1) {
        calms.add(new Calm(episode.start() + SETTLING_MICROS, episode.eased()));
        calms.add(new Calm(episode.eased() + SETTLING_MICROS, episode.healed()));
      }
      since = episode.recovered();
    }
    long loadEnd = history.attempts().mapToLong(Exchange::start).max().orElse(0);
    calms.add(new Calm(since + SETTLING_MICROS, loadEnd));
    return calms.stream().filter(calm -> calm.from < calm.to).toList();
  }

  /** Those that began in it, and were answered. */
  List<Read> answers(List<Read> reads) {
    return reads.stream()
        .filter(read -> read.exchange().succeeded())
        .filter(read -> read.exchange().start() >= from && read.exchange().start() < to)
        .toList();
  }

  String describe() {
    return "from %d s to %d s".formatted(from / 1_000_000, to / 1_000_000);
  }
}
