package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.Blob;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermSpelling;
import org.jspecify.annotations.Nullable;

/** Neighbouring terms of a run, numbered from 0, that are spelt in one way. */
abstract sealed class Piece permits MixedPiece, NumberPiece, TextPiece {
  /** The first field of a header. The ordinals are stored: only append. */
  enum Kind {
    NUMBER,
    TEXT,
    /** From level 2. */
    MIXED
  }

  final Blob blob;
  final int count;

  /** For the format that was last asked for. A lost update does no harm. */
  private @Nullable SpelledStart spelled;

  Piece(Blob blob, int count) {
    this.blob = blob;
    this.count = count;
  }

  static Piece of(Blob blob, Symbols symbols) {
    return of(blob, blob.header(), symbols);
  }

  static Piece of(Blob blob, Decoder header, Symbols symbols) {
    return switch (header.oneOf(Kind.values())) {
      case NUMBER -> new NumberPiece(blob, header);
      case TEXT -> new TextPiece(blob, header, symbols);
      case MIXED -> new MixedPiece(blob, header, symbols);
    };
  }

  abstract void read(int index, Slice into);

  /** See {@link dev.hindsight.core.Terms#spell}. */
  abstract int spell(int index, TermSpelling spelling, byte[] into, int at);

  /** Works out what {@link #start} keeps. */
  abstract SpelledStart spellStart(TermSpelling spelling);

  /** What {@link #spell} begins each term with. It is empty if the piece cannot spell. */
  final byte[] start(TermSpelling spelling) {
    SpelledStart known = spelled;
    if (known == null || known.spelling() != spelling) {
      spelled = known = spellStart(spelling);
    }
    return known.bytes();
  }

  /** A term's number, or -1. The scratch slice is overwritten. */
  abstract int find(byte[] array, int offset, int length, Slice scratch);

  /**
   * Where {@link #read} reads at one step of its chain of cache misses, from 0 on; 0 if the chain
   * has ended. It reads what the earlier steps do.
   */
  abstract long addressOf(int index, int step);
}
