package dev.hindsight.replica.history;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.storage.FrozenSegments;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the files of {@link RollbackCheckpoints}, and drops the damaged states so that they are
 * fetched again. States share most of their segments, and each of those is read once. It blocks.
 */
final class CheckpointScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointScrubber.class);

  private final RollbackCheckpoints kept;
  private final Runnable onDamage;
  final ScrubSchedule schedule;

  CheckpointScrubber(RollbackCheckpoints kept, Runnable onDamage) {
    this.kept = kept;
    this.onDamage = onDamage;
    schedule = new ScrubSchedule(this::segments, this::check);
  }

  private Stream<Path> segments() {
    return kept.folders().stream().flatMap(SharedDisk::children).filter(FrozenSegments::isSegment);
  }

  /** Manifests are small, and show whether a segment has been deleted. So they are always due. */
  private void check(List<Path> dueSegments) {
    kept.folders().forEach(state -> check(state.resolve(FrozenSegments.MANIFEST)));
    dueSegments.forEach(this::check);
  }

  /** Checks every file now. */
  void checkAll() {
    check(segments().toList());
  }

  private void check(Path file) {
    try {
      try {
        FrozenSegments.check(file);
      } catch (HindsightException failure) {
        if (failure.code() == ErrorCode.CORRUPT && kept.discardHoldersOf(file)) {
          LOG.warn("A rollback state will be fetched again: {}", failure.getMessage());
          onDamage.run();
        }
      }
    } catch (IOException failure) {
      LOG.warn("{} could not be checked: {}", file, failure.toString());
    }
  }
}
