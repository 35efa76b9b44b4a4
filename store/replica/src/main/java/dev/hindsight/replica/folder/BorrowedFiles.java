package dev.hindsight.replica.folder;

import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Brings the files of one loan to this node, each across the network at most once. It blocks. */
public final class BorrowedFiles {
  /** Makes the request for a chunk of one of the files. */
  public interface Chunks {
    ReplicaRequest at(int file, long offset);
  }

  private final PeerFiles peers;
  private final Lenders.Source source;
  private final List<Loans.Item> items;
  private final Chunks chunks;
  private final Map<Integer, Path> fetched = new HashMap<>();

  public BorrowedFiles(PeerFiles peers, String node, int source, Loans.Offer loan) {
    this(
        peers,
        new Lenders.Source(node, source),
        loan.files(),
        (file, offset) -> new ReplicaRequest.ReadCheckpoint(loan.loan(), file, offset));
  }

  public BorrowedFiles(
      PeerFiles peers, Lenders.Source source, List<Loans.Item> items, Chunks chunks) {
    this.peers = peers;
    this.source = source;
    this.items = items;
    this.chunks = chunks;
  }

  /** Null if it must be downloaded. */
  private @Nullable Path local(int file) {
    return peers.isSelf(source.node()) ? Path.of(items.get(file).path()) : fetched.get(file);
  }

  /** How much of the disk some of the files would take. */
  public long missingBytes(Collection<Integer> files) {
    return files.stream()
        .filter(file -> local(file) == null)
        .mapToLong(file -> items.get(file).length())
        .sum();
  }

  /** Returns whether the file was downloaded, in which case the caller must check it. */
  public boolean fetch(Path target, int file) throws IOException {
    Path local = local(file);
    long length = items.get(file).length();
    // An empty file is a mark, which its lender may have renamed since.
    if (local != null && length > 0) {
      Files.createLink(target, local);
      return false;
    }
    peers.download(
        source.node(), source.shard(), offset -> chunks.at(file, offset), length, target);
    return true;
  }

  /** Notes where a file has come to rest. */
  public void found(int file, Path path) {
    fetched.put(file, path);
  }
}
