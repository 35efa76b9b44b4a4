package dev.hindsight.compact;

import dev.hindsight.core.Quad;
import dev.hindsight.storage.SegmentBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Makes the parts of builds and loads, and closes them. */
final class Segments implements AutoCloseable {
  final List<Part> parts = new ArrayList<>();
  private final Path folder;

  Segments(Path folder) {
    this.folder = folder;
  }

  Segments add(int store, Collection<Quad> quads, boolean subtracted) throws IOException {
    try (SegmentBuilder builder = new SegmentBuilder(folder, 64 << 20)) {
      quads.forEach(builder::add);
      for (Path file : builder.finish().files()) {
        parts.add(new Part(store, SegmentBuilder.read(file), subtracted));
      }
    }
    return this;
  }

  @Override
  public void close() {
    parts.forEach(part -> part.quads().close());
  }
}
