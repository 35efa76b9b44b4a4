package dev.hindsight.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.ChangesAnswer;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.client.Transfers;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.changes.ChangeStream;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/** Brings a locked {@link BackupFolder} up to its cluster's present. */
final class Saver implements AutoCloseable {
  /** For what is dear to repeat, or is tried only a few times. */
  static final Duration LONG_SILENCE = Duration.ofMinutes(2);

  /**
   * A cluster that keeps no changes would have the disk filled with bases. So after this many in an
   * hour, each waits twice as long as the last. Those that an operator's step causes do not count.
   */
  private static final int PROMPT_BASES_AN_HOUR = 3;

  private static final Duration FIRST_WAIT_FOR_BASE = Duration.ofSeconds(2);

  private final GatewayClient client;
  private final BackupFolder folder;
  private final @Nullable String store;
  private final List<Long> basesNanos = new ArrayList<>();
  private @Nullable ChainWriter writer;
  private @Nullable Scrubber scrubber;
  private final SettingsReader settings;

  /** Asks for the changes. Once the backup follows, it says so, and replicas keep them longer. */
  private GatewayClient reader;

  private boolean follows;
  private boolean hasMadeRoom;
  private @Nullable String name;

  /** Of one store, or for null of all. */
  Saver(GatewayClient client, BackupFolder folder, @Nullable String store) {
    this.client = client;
    reader = client;
    this.folder = folder;
    this.store = store;
    Origin origin = folder.originUnlessLost();
    settings = new SettingsReader(client, origin == null ? null : origin.settings().queries());
  }

  /** Saves what is new, and verifies the rest. It says whether that was changes, and not a base. */
  boolean saveOnce() throws IOException {
    return save(Chain::verify);
  }

  /** One of many rounds, which leave the verifying to the background. */
  void saveRound() throws IOException {
    follows = true;
    save(
        chain -> {
          scrubber = scrubber == null ? new Scrubber(chain) : scrubber;
          scrubber.requireNoDamage();
        });
  }

  /** Before the first round, deletes what has expired. On a full disk no round would succeed. */
  void makeRoom(Retention retention) throws IOException {
    if (!hasMadeRoom && !folder.isNew()) {
      requireSameStores();
      erasOfOwnCluster();
      retention.deleteExpired(Time.epochMillis());
    }
    hasMadeRoom = true;
  }

  /** After a round, has the backup trimmed in the background. */
  void trimMeanwhile(Retention retention) {
    if (writer != null && retention.afterRound(writer)) {
      close();
    }
  }

  /** After {@link #saveOnce}, trims the backup and waits for that. */
  void trim(Retention retention) throws IOException {
    Chain chain = folder.newest();
    SyntheticBase base = retention.prepare(chain, chain.head(), Time.epochMillis());
    if (base != null) {
      Transfers.withRetries("Asking again", () -> save(_ -> {}));
      if (writer != null && retention.adopt(base, writer)) {
        close();
      }
    }
  }

  private boolean save(IOConsumer<Chain> check) throws IOException {
    if (writer == null && folder.isNew()) {
      takeBase(presentEras());
      return false;
    }
    try {
      if (writer == null) {
        requireSameStores();
        erasOfOwnCluster();
        writer = new ChainWriter(folder.newest());
        reader = follows ? client.with(Map.of(ChangeStream.BACKUP, name())) : client;
      }
      addChanges(writer);
      folder.listContents();
      check.accept(writer.chain);
      return true;
    } catch (HindsightException gap) {
      if (gap.code() != ErrorCode.VERSION_GONE && !(gap instanceof Damaged)) {
        throw gap;
      }
      Map<Long, Long> eras = erasOfOwnCluster();
      boolean counted = !isOperatorsGap();
      if (counted) {
        pace(gap);
      }
      System.err.println(
          "The backup has a gap, and gets a new base beside what it has: " + gap.getMessage());
      takeBase(eras);
      if (counted) {
        basesNanos.add(Time.nanos());
      }
      return false;
    }
  }

  /** The base that this run began with tells the folder from others, wherever it lies. */
  private String name() throws IOException {
    if (name == null) {
      Backup base = folder.newest().base();
      name = HexFormat.of().toHexDigits(base.millis() << 20 ^ base.version());
    }
    return name;
  }

  private void requireSameStores() throws IOException {
    Iterator<Chain> whole = folder.chains().iterator();
    String saved = whole.hasNext() ? whole.next().base().store() : store;
    Usage.require(
        Objects.equals(saved, store),
        folder
            + (saved == null
                ? " is a backup of all stores; leave out --store"
                : " is a backup of one store; give --store " + saved));
  }

  /** Whether a store has been dropped or salvaged, or the ledger started, since the last round. */
  private boolean isOperatorsGap() {
    JsonNode listing = BaseBackup.listing(client);
    return writer != null
        && (listing.path("lastDrop").asLong() > writer.head().through()
            || !Backup.eras(listing).equals(writer.head().eras()));
  }

  private void pace(HindsightException gap) {
    basesNanos.removeIf(nanos -> Time.nanos() - nanos > TimeUnit.HOURS.toNanos(1));
    int surplus = basesNanos.size() - PROMPT_BASES_AN_HOUR;
    if (surplus >= 0
        && Time.nanos() - basesNanos.getLast() < FIRST_WAIT_FOR_BASE.toNanos() << surplus) {
      throw new HindsightException(
          ErrorCode.NOT_READY,
          "after %d bases in an hour, the next comes %d s after the last: %s"
              .formatted(
                  basesNanos.size(), FIRST_WAIT_FOR_BASE.toSeconds() << surplus, gap.getMessage()));
    }
  }

  /** Saves the settings of the present version, and then the writes up to exactly that one. */
  private void addChanges(ChainWriter chain) throws IOException {
    while (true) {
      SettingsReader.Snapshot now = settings.read();
      if (now.era() == chain.head().era() && addChanges(chain, now)) {
        return;
      }
      enterPresentEra(chain);
    }
  }

  /** Says no if the cluster has begun another era meanwhile. */
  private boolean addChanges(ChainWriter chain, SettingsReader.Snapshot now) throws IOException {
    long since = chain.head().through();
    try (ChangesAnswer stream =
        new ChangesAnswer(
            reader,
            "since",
            since,
            "until",
            Math.max(since, now.version()),
            "store",
            store,
            "all-stores",
            store == null)) {
      if (stream.era() != now.era()) {
        return false;
      }
      if (stream.keysEnded() > since) {
        // The chain's keys may be those of writes that are lost.
        throw new HindsightException(
            ErrorCode.VERSION_GONE,
            "the standby was given other data and keys at version " + stream.keysEnded());
      }
      note(now, chain.head());
      chain.append(stream, now.millis());
      return true;
    } catch (HindsightException refusal) {
      // Another cluster may not have reached the version.
      if (refusal.code() == ErrorCode.BAD_REQUEST) {
        enterPresentEra(chain);
      }
      throw refusal;
    }
  }

  /**
   * Writes the origin if it has changed, or is lost.
   *
   * @param head what readers find until the data of those settings has been saved, if anything
   */
  private void note(SettingsReader.Snapshot now, @Nullable Head head) throws IOException {
    Origin known = folder.originUnlessLost();
    SavedSettings held = known == null || head == null ? null : known.settingsAt(head);
    Origin.Earlier earlier =
        head == null
                || held == null
                || held.equals(now.settings())
                || (head.era() == now.era() && head.through() >= now.version())
            ? null
            : new Origin.Earlier(head.era(), head.through(), held);
    Origin origin =
        new Origin(
            client.url(),
            now.gateways(),
            now.settings(),
            known == null ? Map.of() : known.releasedBy(now),
            earlier);
    if (!origin.equals(known)) {
      folder.note(origin);
    }
  }

  /** After a restart, the cluster at this address may be another, or may have lost writes. */
  private void enterPresentEra(ChainWriter chain) throws IOException {
    Head head = chain.head();
    Head next = head.in(erasOfOwnCluster());
    if (!next.includes(head.era(), head.through())) {
      throw new HindsightException(
          ErrorCode.VERSION_GONE,
          "the cluster's history no longer leads through version " + head.through());
    }
    chain.move(next);
  }

  /** It refuses too weak a token. */
  private Map<Long, Long> presentEras() {
    JsonNode listing = BaseBackup.listing(client);
    Backup.stores(listing, store);
    return Backup.eras(listing);
  }

  private Map<Long, Long> erasOfOwnCluster() throws IOException {
    Map<Long, Long> eras = presentEras();
    Map<Long, Long> own = writer != null ? writer.head().eras() : folder.eras();
    Usage.require(
        own.isEmpty() || Backup.areOfOneCluster(eras, own),
        folder + " is a backup of another cluster; give a new folder");
    return eras;
  }

  private void takeBase(Map<Long, Long> eras) throws IOException {
    Path place = folder.nextPlace();
    BaseBackup.Taken taken =
        new BaseBackup(client.givingUpAfter(LONG_SILENCE), settings, store, eras).takeInto(place);
    Backup base = taken.manifest();
    // No finished base may lack the stores that must not be copied.
    note(taken.settings(), folder.isNew() ? null : folder.newestHeadIfWhole());
    base.write(place);
    folder.listContents();
    close();

    System.out.printf(
        "Saved version %d of %s in %s (%,.1f MB).%n",
        base.version(), String.join(", ", base.graphs().keySet()), place, base.bytes() / 1e6);
  }

  /** Lets go of the present chain. */
  @Override
  public void close() {
    if (scrubber != null) {
      scrubber.close();
    }
    scrubber = null;
    writer = null;
  }
}
