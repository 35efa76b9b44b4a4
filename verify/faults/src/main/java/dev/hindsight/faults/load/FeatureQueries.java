package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Feature;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import dev.hindsight.faults.model.Entries;
import dev.hindsight.faults.model.Ontology;
import dev.hindsight.faults.model.Web;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Asks for searches, grouped and ranked aggregates, stars, many-to-many joins, paths, and past
 * versions.
 */
final class FeatureQueries {
  /** With a request's deadline, that stays within the minute for which a version is kept. */
  private static final long OLDEST_MICROS = 45_000_000;

  /** A gateway proves a star after about ten reads. */
  private static final double STAR_READS_PER_SECOND = 4;

  /** For each shape: enough for it to be answered by each route within a minute. */
  private static final double WEB_READS_PER_SECOND = 2;

  /** Enough for some to find their loop busy. */
  private static final double LONG_READS_PER_SECOND = 30;

  /** Several for each change of the schema, so that a kept one is used too. */
  private static final double REASONING_READS_PER_SECOND = 8;

  private final Gateways gateways;
  private final Recorder recorder;
  private final Questions questions;
  private final RightsClient rights;
  private final List<Integer> masks;

  /** By a time at which the cluster had not passed it. */
  private final NavigableMap<Long, Long> versions = new ConcurrentSkipListMap<>();

  /**
   * @param masks those of the stores that its tokens lack, with 0 for all rights
   */
  FeatureQueries(
      Gateways gateways,
      Recorder recorder,
      Questions questions,
      RightsClient rights,
      List<Integer> masks) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.questions = questions;
    this.rights = rights;
    this.masks = masks;
  }

  void start(Streams streams, Set<Feature> features, double readsPerSecond) {
    double rate = Math.max(1, readsPerSecond / 40);
    if (features.contains(Feature.SEARCH)) {
      streams.reads(
          rate,
          random -> withAnyRights(questions.search(random), Questions.everyMode(random), random));
    }
    if (features.contains(Feature.GROUPS)) {
      streams.reads(rate, random -> withAnyRights(groups(random), Mode.DEFAULT, random));
      streams.reads(
          rate, random -> () -> rank(new View(Shape.RANKING, random.nextInt(Entries.RANKINGS))));
    }
    if (features.contains(Feature.STARS)) {
      streams.reads(STAR_READS_PER_SECOND, random -> ask(questions.caseView(random), Mode.STORES));
    }
    if (features.contains(Feature.VERSIONS)) {
      streams.reads(2 * rate, random -> () -> askOfThePast(anyView(features, random), random));
    }
    if (features.contains(Feature.REASONING)) {
      streams.reads(
          REASONING_READS_PER_SECOND,
          random -> withAnyRights(Ontology.view(random), Questions.everyMode(random), random));
      if (features.contains(Feature.VERSIONS)) {
        streams.reads(1, random -> () -> askOfThePast(Ontology.view(random), random));
      }
    }
    if (features.contains(Feature.JOINS)) {
      askOfTheWeb(Web.SHAPES, streams, features);
    }
    if (features.contains(Feature.MOVES)) {
      List<Shape> longest = List.of(Shape.SALES);
      streams.reads(
          LONG_READS_PER_SECOND,
          random -> withAnyRights(Web.view(longest, random), Mode.UNCACHED, random));
    }
    if (features.contains(Feature.PATHS)) {
      askOfTheWeb(Web.PATH_SHAPES, streams, features);
    }
  }

  private void askOfTheWeb(List<Shape> shapes, Streams streams, Set<Feature> features) {
    double rate = WEB_READS_PER_SECOND * shapes.size();
    streams.reads(
        rate,
        random -> withAnyRights(Web.view(shapes, random), Questions.everyMode(random), random));
    if (features.contains(Feature.VERSIONS)) {
      streams.reads(rate / 4, random -> () -> askOfThePast(Web.view(shapes, random), random));
    }
  }

  private static View groups(SplittableRandom random) {
    return new View(Shape.GROUPS, 1 + random.nextInt(Entries.GROUP_BOUNDS));
  }

  private View anyView(Set<Feature> features, SplittableRandom random) {
    int draw = random.nextInt(6);
    if (draw == 0 && features.contains(Feature.SEARCH)) {
      return questions.search(random);
    }
    if (draw == 2 && features.contains(Feature.STARS)) {
      return questions.caseView(random);
    }
    return draw == 1 && features.contains(Feature.GROUPS) ? groups(random) : questions.view(random);
  }

  private Callable<?> ask(View view, Mode mode) {
    return () -> recorder.read(gateways.choose(), view, mode);
  }

  private Callable<?> withAnyRights(View view, Mode mode, SplittableRandom random) {
    int hidden = random.nextBoolean() ? 0 : masks.get(random.nextInt(masks.size()));
    return hidden == 0 ? ask(view, mode) : () -> rights.ask(view, hidden, mode);
  }

  private Read rank(View view) throws InterruptedException {
    Read read = recorder.read(gateways.choose(), view, Mode.DEFAULT);
    Exchange first = read.exchange();
    return first.succeeded()
        ? recorder.readAt(
            new Read.Past(first.version(), first.start()), gateways.choose(), view, Mode.STORES)
        : read;
  }

  /** One gateway gets the same text for now and for before, so its caches and views meet both. */
  private Read askOfThePast(View view, SplittableRandom random) throws InterruptedException {
    int gateway = gateways.choose();
    Mode mode = Questions.everyMode(random);
    Read fresh = recorder.read(gateway, view, mode);
    Exchange now = fresh.exchange();
    if (now.succeeded()) {
      versions.put(now.start(), now.version());
    }
    long age = (long) (OLDEST_MICROS * Math.pow(random.nextDouble(), 2));
    Map.Entry<Long, Long> then = versions.ceilingEntry(now.end() - age);
    return then == null
        ? fresh
        : recorder.readAt(new Read.Past(then.getValue(), then.getKey()), gateway, view, mode);
  }
}
