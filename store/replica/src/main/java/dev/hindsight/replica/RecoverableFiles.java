package dev.hindsight.replica;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.keeper.AsideLogs;
import dev.hindsight.ledger.keeper.Fence;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.replica.folder.FolderLayout;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.replica.folder.ShardFolder;
import dev.hindsight.replica.folder.ShardFolders;
import dev.hindsight.replica.folder.StagedSegments;
import dev.hindsight.replica.folder.StagingLog;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a node has of one store, in any history. The node only lists and reads these files. A
 * salvage works on copies of them.
 *
 * @param logs those that its keeper has set aside
 */
public record RecoverableFiles(
    KeeperMetadata metadata, List<Listing> logs, List<FoundReplica> shards) {
  private static final long CHUNK_MILLIS = 30_000;
  private static final String NAME = "\\w[\\w.-]*";
  private static final Pattern READABLE =
      Pattern.compile("(shard-\\d+|aside|keeper/aside)(/" + NAME + "){1,8}");

  /**
   * A folder on a node.
   *
   * @param path from the node's folder
   * @param lengths of its files, by their paths from it
   */
  public record Listing(String node, String path, Map<String, Long> lengths) {
    /** Lists some parts of a folder. */
    static Listing of(String node, Path root, Path folder, List<Path> parts) throws IOException {
      Map<String, Long> lengths = new TreeMap<>();
      for (Path part : parts.stream().filter(Files::exists).toList()) {
        try (Stream<Path> files = Files.walk(part)) {
          files
              .filter(Files::isRegularFile)
              .forEach(
                  file -> lengths.put(folder.relativize(file).toString(), file.toFile().length()));
        }
      }
      return new Listing(node, root.relativize(folder).toString(), lengths);
    }

    /** Copies into a folder the files whose paths begin with a prefix, less that. It blocks. */
    public void fetch(Network network, String prefix, Path target) throws IOException {
      Files.createDirectories(target);
      for (String file : lengths.keySet()) {
        if (file.startsWith(prefix) && file.substring(prefix.length()).matches(NAME)) {
          fetchFile(network, file, target.resolve(file.substring(prefix.length())));
        }
      }
    }

    public void fetchFile(Network network, String file, Path target) throws IOException {
      SegmentFile.download(
          offset ->
              Fiber.await(
                  network.call(
                      node,
                      Service.REPLICA,
                      new ReplicaRequest.ReadRemains(path + "/" + file, offset).encode(0),
                      CHUNK_MILLIS)),
          requireNonNull(lengths.get(file)),
          target);
    }

    Encoder encode(Encoder out) {
      return out.string(node)
          .string(path)
          .list(lengths.entrySet(), (_, file) -> out.string(file.getKey()).number(file.getValue()));
    }

    public static Listing decode(Decoder in) {
      Listing listing = new Listing(in.string(), in.string(), new TreeMap<>());
      for (int left = in.count(); left > 0; left--) {
        listing.lengths.put(in.string(), in.number());
      }
      return listing;
    }
  }

  /**
   * A {@link ShardFolder} on a node.
   *
   * @param data the name of the folder with its data
   */
  public record FoundReplica(
      int shard,
      @Nullable Provenance provenance,
      boolean setAside,
      String data,
      long flushedVersion,
      long lastCommit,
      Listing files) {
    public boolean isOf(Layout layout, int id) {
      return shard == id && (provenance == null || provenance.shard().isIn(layout));
    }

    public boolean isOfNoShardIn(Layout layout) {
      return shard >= layout.shards().size() || !isOf(layout, shard);
    }

    /**
     * Whether one of its versions is a branch's. Past the last that two branches share, both may
     * have given out the same ones.
     */
    public boolean agreesWith(Branch branch, long version, long lastShared) {
      return branch.includes(version)
          && (version <= lastShared
              || provenance == null
              || branch.hasRunAs(provenance.history(), lastShared));
    }

    public FoundReplica asSetAside() {
      return new FoundReplica(shard, provenance, true, data, flushedVersion, lastCommit, files);
    }

    void encode(Encoder out) {
      out.number(shard).bool(provenance != null);
      if (provenance != null) {
        provenance.encode(out);
      }
      files.encode(out.bool(setAside).string(data).number(flushedVersion).number(lastCommit));
    }

    public static FoundReplica decode(Decoder in) {
      return new FoundReplica(
          in.natural(),
          in.bool() ? Provenance.decode(in) : null,
          in.bool(),
          in.string(),
          in.number(),
          in.number(),
          Listing.decode(in));
    }
  }

  /** Looks through this node's folders. It blocks. */
  static RecoverableFiles find(
      String node, ShardFolders folders, String store, KeeperMetadata metadata) throws IOException {
    Path root = folders.root();
    RecoverableFiles found = new RecoverableFiles(metadata, new ArrayList<>(), new ArrayList<>());
    for (Path log : AsideLogs.in(root.resolve(ReplicaServer.KEEPER_FOLDER))) {
      found.logs.add(Listing.of(node, root, log, List.of(log)));
    }
    for (Map.Entry<Path, Integer> each : folders.all().entrySet()) {
      Path path = each.getKey();
      ShardFolder folder = new ShardFolder(path);
      Provenance provenance = folder.provenance();
      if (provenance == null || provenance.shard().store().equals(store)) {
        Path data = FolderLayout.currentIn(path);
        List<Path> parts =
            List.of(data, path.resolve(StagingLog.FOLDER), path.resolve(StagedSegments.FOLDER));
        found.shards.add(
            new FoundReplica(
                each.getValue(),
                provenance,
                !folder.equals(folders.of(each.getValue())),
                String.valueOf(data.getFileName()),
                folder.flushedVersion(),
                folder.lastCommit(),
                Listing.of(node, root, path, parts)));
      }
    }
    return found;
  }

  static byte[] read(ShardFolders folders, ReplicaRequest.ReadRemains request) throws IOException {
    if (!READABLE.matcher(request.path()).matches()) {
      throw Decoder.malformed("not a file of a shard or of a log that was set aside");
    }
    return SegmentFile.readChunk(
        folders.root().resolve(request.path()), request.offset(), SegmentFile.CHUNK_BYTES);
  }

  public Stream<Fence> fencesOf(String store) {
    return metadata.fences().stream().filter(fence -> fence.store().equals(store));
  }

  /** Whether one of its logs has fenced a store. */
  public boolean hasFenced(Listing log, String store) {
    return fencesOf(store).anyMatch(fence -> log.path.endsWith("/" + fence.log()));
  }

  byte[] encode() {
    return metadata
        .encode(new Encoder())
        .list(logs, (out, log) -> log.encode(out))
        .list(shards, (out, shard) -> shard.encode(out))
        .toBytes();
  }

  public static RecoverableFiles decode(Decoder in) {
    return new RecoverableFiles(
        KeeperMetadata.decode(in), in.list(Listing::decode), in.list(FoundReplica::decode));
  }
}
