package dev.hindsight.replica;

import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Brings the files of one loan to this node, each across the network at most once. It blocks. */
final class BorrowedFiles {
  private final PeerFiles peers;
  private final String node;
  private final int source;
  private final Loans.Offer loan;
  private final Map<Integer, Path> fetched = new HashMap<>();

  BorrowedFiles(PeerFiles peers, String node, int source, Loans.Offer loan) {
    this.peers = peers;
    this.node = node;
    this.source = source;
    this.loan = loan;
  }

  /** Null if it must be downloaded. */
  private @Nullable Path local(int file) {
    return peers.isSelf(node) ? Path.of(loan.files().get(file).path()) : fetched.get(file);
  }

  /** How much of the disk some of the files would take. */
  long missingBytes(Collection<Integer> files) {
    return files.stream()
        .filter(file -> local(file) == null)
        .mapToLong(file -> loan.files().get(file).length())
        .sum();
  }

  void fetch(Path target, int file) throws IOException {
    Path local = local(file);
    if (local != null) {
      Files.createLink(target, local);
      return;
    }
    peers.download(
        node,
        source,
        offset -> new ReplicaRequest.ReadCheckpoint(loan.loan(), file, offset),
        loan.files().get(file).length(),
        target);
  }

  /** Notes where a file has come to rest. */
  void found(int file, Path path) {
    fetched.put(file, path);
  }
}
