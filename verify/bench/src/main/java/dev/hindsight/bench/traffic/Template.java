package dev.hindsight.bench.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Text;
import dev.hindsight.bench.shape.QueryText;
import dev.hindsight.bench.shape.Shape;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A query's form field with gaps for its constants. They are spelled as it is sent, so that
 * millions of queries fit in memory.
 */
final class Template {
  static final String FIELD = "query=";

  private static final byte[][] ENCODED =
      IntStream.range(0, 256)
          .mapToObj(it -> it < 128 ? encode(Character.toString(it)) : "%%%02X".formatted(it))
          .map(it -> it.getBytes(UTF_8))
          .toArray(byte[][]::new);
  private static final ThreadLocal<Text[]> BUFFERS =
      ThreadLocal.withInitial(() -> new Text[] {new Text(), new Text()});

  private final @Nullable Graph graph;
  private final byte[][] pieces;
  private final int[] slots;

  /** One without gaps. */
  Template(String text) {
    this(null, text);
  }

  Template(Graph graph, Shape shape) {
    this(graph, QueryText.pieces(graph.schema(), shape));
  }

  private Template(@Nullable Graph graph, String... parts) {
    this.graph = graph;
    this.pieces = new byte[parts.length / 2 + 1][];
    this.slots = new int[parts.length / 2];
    Arrays.setAll(pieces, i -> ((i == 0 ? FIELD : "") + encode(parts[2 * i])).getBytes(UTF_8));
    Arrays.setAll(slots, i -> Integer.parseInt(parts[2 * i + 1]));
  }

  /** The terms of a row that fill the gaps. */
  long[] constants(long[] row) {
    return Arrays.stream(slots).mapToLong(slot -> row[slot]).toArray();
  }

  byte[] form(long[] constants) {
    if (slots.length == 0) {
      return pieces[0];
    }
    Text[] buffers = BUFFERS.get();
    Text form = buffers[0].clear().append(pieces[0]);
    for (int gap = 0; gap < slots.length; gap++) {
      Text term = requireNonNull(graph).write(constants[gap], buffers[1].clear());
      for (int i = 0; i < term.length(); i++) {
        for (byte encoded : ENCODED[term.bytes()[i] & 0xFF]) {
          form.append((char) encoded);
        }
      }
      form.append(pieces[gap + 1]);
    }
    return Arrays.copyOf(form.bytes(), form.length());
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }
}
