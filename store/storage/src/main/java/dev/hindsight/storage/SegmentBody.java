package dev.hindsight.storage;

import dev.hindsight.core.Decoder;

/** The parts of a segment that hold its quads. */
record SegmentBody(
    Dictionary dictionary, Adjacency forward, Adjacency backward, SegmentGraphs graphs) {
  static Decoder metadataOf(SegmentBytes file) {
    long end = file.size() - Long.BYTES;
    byte[] encoded = new byte[Math.toIntExact(end - file.getLong(end))];
    file.copy(end - encoded.length, encoded, 0, encoded.length);
    return new Decoder(encoded);
  }

  /** Reads the start of the metadata. */
  static SegmentBody read(SegmentBytes file, Decoder metadata) {
    return new SegmentBody(
        new Dictionary(file, metadata),
        new Adjacency(file, metadata),
        new Adjacency(file, metadata),
        SegmentGraphs.decode(metadata));
  }

  /** Numbers the rows of both directions, the forward ones first. */
  long placeOf(boolean isBackward, int row) {
    Adjacency.Part[] parts = forward.parts;
    return (isBackward && parts.length > 0 ? parts[parts.length - 1].endRow() : 0L) + row;
  }
}
