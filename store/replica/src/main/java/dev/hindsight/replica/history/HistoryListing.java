package dev.hindsight.replica.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.replica.folder.FolderLayout;
import dev.hindsight.replica.folder.Lenders;
import dev.hindsight.replica.folder.Loans;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.replica.folder.ShardFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The retained changes and kept states in a shard's folder, as a peer is told of them.
 *
 * @param stateFiles the files to which the states refer
 * @param lenders where the rest is, if the folder has only a part so far
 * @param backups there are none below level 3, and then they are not sent
 */
public record HistoryListing(
    List<ChangeFiles> changes,
    List<RollbackCheckpoints.Lent> states,
    List<Loans.Item> stateFiles,
    List<Lenders.Source> lenders,
    List<BackupMarks.Mark> backups) {

  /** Lists a folder, which need not be open. It blocks. */
  public static HistoryListing of(ShardFolder folder, long history) throws IOException {
    Path changes = ChangeLog.folderIn(folder.path(), history);
    // These are read first, since a lender is dropped only after its files have arrived.
    List<Lenders.Source> lenders = Lenders.in(changes);
    Provenance noted = folder.provenance();
    List<Path> files = new ArrayList<>();
    List<RollbackCheckpoints.Lent> states =
        noted != null && noted.history() == history
            ? new RollbackCheckpoints(folder.path().resolve(FolderLayout.ROLLBACK_STATES))
                .lend(files)
            : List.of();
    return new HistoryListing(
        ChangeFiles.list(changes),
        states,
        files.stream().map(Loans.Item::of).toList(),
        lenders,
        BackupMarks.in(changes, new ChangeClock(changes)));
  }

  public byte[] encode() {
    Encoder listing =
        new Encoder()
            .bytes(ChangeFiles.encode(changes))
            .list(states, (out, state) -> state.encode(out))
            .list(stateFiles, (out, file) -> file.encode(out))
            .list(lenders, (out, lender) -> lender.encode(out));
    if (!backups.isEmpty()) {
      listing.list(backups, (out, mark) -> mark.encode(out));
    }
    return listing.toBytes();
  }

  public static HistoryListing decode(byte[] reply) {
    Decoder in = new Decoder(reply);
    return new HistoryListing(
        ChangeFiles.decode(in.bytes()),
        in.list(RollbackCheckpoints.Lent::decode),
        in.list(Loans.Item::decode),
        in.list(Lenders.Source::decode),
        in.hasMore() ? in.list(BackupMarks.Mark::decode) : List.of());
  }
}
