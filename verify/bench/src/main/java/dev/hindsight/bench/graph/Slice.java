package dev.hindsight.bench.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * One store's triples in a range of units. Slices are independent, so any thread or machine can
 * write any of them.
 *
 * @param bulk whether this is the later bulk file instead of the first load
 */
public record Slice(Graph graph, int store, int firstUnit, int endUnit, boolean bulk)
    implements Part {
  private static final int FLUSH_BYTES = 1 << 16;
  private static final byte[] LINE_END = " .\n".getBytes(UTF_8);

  /** The slices of part {@code part} out of {@code parts}, with at most so many units each. */
  public static List<Slice> of(Graph graph, boolean bulk, int part, int parts, int mostUnits) {
    List<Slice> slices = new ArrayList<>();
    int first = graph.units() * part / parts;
    int end = graph.units() * (part + 1) / parts;
    long stores = bulk ? 0 : -1;
    for (Link link : graph.schema().links()) {
      stores |= link.bulk() ? link.placement().mask() : 0;
    }
    for (int unit = first; unit < end; unit += mostUnits) {
      for (int store = 0; store < graph.schema().stores().size(); store++) {
        if ((stores >>> store & 1) != 0) {
          slices.add(new Slice(graph, store, unit, Math.min(end, unit + mostUnits), bulk));
        }
      }
    }
    return slices;
  }

  @Override
  public String storeName() {
    return graph.schema().stores().get(store);
  }

  @Override
  public long writeTo(OutputStream out, LongConsumer progress) throws IOException {
    Lines lines = new Lines(graph, out, progress);
    for (Link link : graph.schema().links()) {
      if (link.bulk() == bulk && holds(link.placement().mask())) {
        write(link, lines);
      }
    }
    for (Attribute attribute : graph.schema().attributes()) {
      if (!bulk && holds(attribute.placement().mask())) {
        write(attribute, lines);
      }
    }
    lines.flush();
    return lines.flushed;
  }

  private void write(Link link, Lines lines) throws IOException {
    byte[] predicate = predicate(link.property());
    for (int unit = firstUnit; unit < endUnit; unit++) {
      for (int place = 0; place < graph.size(link.from()); place++) {
        long subject = Terms.entity(link.from(), unit, place);
        for (int i = graph.degree(link, true, subject) - 1; i >= 0; i--) {
          long object = graph.neighbour(link, true, subject, i);
          if (holds(graph.holders(link, subject, object))) {
            lines.add(subject, predicate, object);
          }
        }
      }
    }
  }

  private void write(Attribute attribute, Lines lines) throws IOException {
    byte[] predicate = predicate(attribute.property());
    Kind kind = attribute.kind();
    int[] places =
        IntStream.range(0, graph.size(kind))
            .filter(place -> holds(attribute.placement().holders(kind, place, attribute.id())))
            .toArray();
    for (int unit = firstUnit; unit < endUnit; unit++) {
      for (int place : places) {
        long subject = Terms.entity(kind, unit, place);
        long value = graph.value(attribute, subject);
        if (value != 0) {
          lines.add(subject, predicate, value);
        }
      }
    }
  }

  private boolean holds(long stores) {
    return (stores >>> store & 1) != 0;
  }

  private static byte[] predicate(Property property) {
    return (" <" + property.iri() + "> ").getBytes(UTF_8);
  }

  private static final class Lines {
    private final Graph graph;
    private final OutputStream out;
    private final LongConsumer progress;
    private final Text buffer = new Text();
    private final Text subjectText = new Text();
    private long lastSubject;
    private long buffered;
    private long flushed;

    Lines(Graph graph, OutputStream out, LongConsumer progress) {
      this.graph = graph;
      this.out = out;
      this.progress = progress;
    }

    void add(long subject, byte[] predicate, long object) throws IOException {
      if (subject != lastSubject) {
        graph.write(subject, subjectText.clear());
        lastSubject = subject;
      }
      graph.write(object, buffer.append(subjectText).append(predicate)).append(LINE_END);
      buffered++;
      if (buffer.length() >= FLUSH_BYTES) {
        flush();
      }
    }

    void flush() throws IOException {
      out.write(buffer.bytes(), 0, buffer.length());
      buffer.clear();
      progress.accept(buffered);
      flushed += buffered;
      buffered = 0;
    }
  }
}
