package dev.hindsight.replica;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Folders;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's {@link Dossier} on disk, in parts that change at different rates. Other nodes keep
 * one too, so a damaged part counts as missing. Methods that write may block.
 *
 * <pre>
 * dossier   the furthest mark, and all but the other parts
 * homes     the home of every graph, as of a mark
 * proofs    the commits that some shard had yet to confirm
 * keys/     see {@link KeyFiles}
 * </pre>
 */
final class DossierFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DossierFiles.class);
  private static final SealedFile DOSSIER = new SealedFile("hindsight-dossier", 1);
  private static final SealedFile HOMES = new SealedFile("hindsight-homes", 1);
  private static final SealedFile PROOFS = new SealedFile("hindsight-proofs", 1);

  private final Path folder;
  private final KeyFiles keys;
  private volatile Mark furthest = Mark.NONE;
  private volatile Dossier kept = Dossier.EMPTY;

  /** Of the file {@code homes} that the kept dossier adds to, or null if there is none. */
  private @Nullable Mark homesBase;

  private long provenAt;
  private boolean provesNothing;

  DossierFiles(Path folder) {
    this.folder = folder;
    keys = new KeyFiles(folder.resolve("keys"));
    Decoder in = read(DOSSIER, "dossier");
    if (in != null) {
      furthest = Mark.decode(in);
      homesBase = in.bool() ? Mark.decode(in) : null;
      kept = Dossier.decode(in);
    }
    Decoder homes = read(HOMES, "homes");
    Dossier whole = homes == null ? null : Dossier.decode(homes);
    if (whole == null) {
      homesBase = null;
    } else if (!whole.mark().equals(homesBase)) {
      // It is written first, so it is the newer.
      homesBase = whole.mark();
      kept = whole.with(new byte[0], List.of(), null);
    }
    provenAt = proofs().version();
  }

  private @Nullable Decoder read(SealedFile kind, String name) {
    try {
      return Files.exists(folder.resolve(name)) ? kind.read(folder.resolve(name)) : null;
    } catch (IOException damaged) {
      LOG.warn("the ledger will give it again: {}", damaged.getMessage());
      return null;
    }
  }

  private Dossier.Proofs proofs() {
    Decoder in = read(PROOFS, "proofs");
    return in == null ? Dossier.Proofs.NONE : Dossier.Proofs.decode(in);
  }

  KeyFiles keys() {
    return keys;
  }

  Layout layout() {
    return kept.layout();
  }

  Mark furthest() {
    return furthest;
  }

  /** The mark of the dossier that is on disk. */
  Mark noted() {
    return kept.mark();
  }

  synchronized DossierSummary summary() {
    return DossierSummary.of(
        kept, homesBase != null, furthest.version(), provenAt, keys.through().version());
  }

  /** {@link Mark#NONE} if it has no homes. */
  synchronized Mark homesThrough() {
    return homesBase == null ? Mark.NONE : kept.mark();
  }

  /** What is written again with each change. */
  long addedBytes() {
    return kept.moreHomes().stream().mapToLong(homes -> homes.length).sum();
  }

  /** Takes the mark of a rebuild, and its proofs if it gives any. */
  synchronized void note(Mark mark, Dossier.Proofs proofs) throws IOException {
    if (mark.version() > furthest.version()) {
      write(mark, homesBase, kept);
    }
    if (!proofs.links().isEmpty()) {
      PROOFS.write(folder.resolve("proofs"), proofs::encode);
      provenAt = proofs.version();
      provesNothing = false;
    }
  }

  /**
   * Takes the ledger's answer to a request for the homes after {@link #homesThrough}, or for all.
   */
  synchronized void note(Dossier given) throws IOException {
    Dossier answer = given.succeeding(kept);
    Folders.create(folder);
    Dossier.Proofs proofs = answer.proofs();
    if (proofs != null && answer.hasWaivers()) {
      // A rebuild, which skips the layout's epoch to its version, could not use those of that
      // store.
      proofs = proofs.and(proofs(), answer.layout().epoch());
    }
    if (proofs != null && !(provesNothing && proofs.links().isEmpty())) {
      PROOFS.write(folder.resolve("proofs"), proofs::encode);
      provenAt = proofs.version();
      provesNothing = proofs.links().isEmpty();
    }
    if (answer.keys() != null) {
      keys.note(answer.keys());
    }
    Mark mark = answer.mark().version() >= furthest.version() ? answer.mark() : furthest;
    if (answer.allHomes().length > 0) {
      HOMES.write(folder.resolve("homes"), answer.with(answer.allHomes(), List.of(), null)::encode);
      write(mark, answer.mark(), answer.with(new byte[0], List.of(), null));
    } else if (!answer.mark().equals(kept.mark())) {
      List<byte[]> more =
          Stream.concat(kept.moreHomes().stream(), answer.moreHomes().stream()).toList();
      write(mark, homesBase, answer.with(new byte[0], more, null));
    }
  }

  private void write(Mark mark, @Nullable Mark base, Dossier dossier) throws IOException {
    DOSSIER.write(
        Folders.create(folder).resolve("dossier"),
        out -> {
          mark.encode(out).bool(base != null);
          dossier.encode(base == null ? out : base.encode(out));
        });
    furthest = mark;
    homesBase = base;
    kept = dossier;
  }

  /** All of it, for a rebuild. */
  synchronized Dossier whole() {
    return withHomes().with(keys.whole());
  }

  private Dossier withHomes() {
    Decoder in = homesBase == null ? null : read(HOMES, "homes");
    Dossier base = in == null ? Dossier.EMPTY : Dossier.decode(in);
    return base.mark().equals(homesBase)
        ? kept.with(base.allHomes(), kept.moreHomes(), proofs())
        : (in == null ? kept : base).with(base.allHomes(), List.of(), proofs());
  }
}
