package dev.hindsight.gateway.named;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.QuerySettings;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.write.SettingWriter;
import io.netty.buffer.ByteBufUtil;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's named queries, which are {@link QuerySettings}. */
public final class Definitions {
  /** With its name and owner, a text must fit in one setting. */
  public static final int MOST_CHARACTERS = 15_000;

  private static final int MOST_OWNER_CHARACTERS = 1000;
  private static final long MOST_BYTES_IN_ALL = 4 << 20;
  private static final int CACHE_BYTES = 16 << 20;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");

  /** The first line of a setting's value. No two definitions have one id. */
  private record Head(String id, String owner) {}

  /**
   * A stored query.
   *
   * @param value that of its setting
   * @param owner who may replace it, besides administrators of every store
   */
  public record Definition(String name, String value, String id, String owner, NamedQuery query) {
    public String text() {
      return textIn(value);
    }

    public boolean holdsIn(Catalog catalog) {
      return value.equals(valueIn(catalog, name));
    }
  }

  /** A query as it is stored, which has not been parsed. */
  public record Stored(String name, String value) {
    public String text() {
      return textIn(value);
    }

    public String owner() {
      return headIn(value).owner;
    }

    /** A short text that changes whenever the query does. */
    public String brief() {
      return QuerySettings.brief(QuerySettings.PREFIX, value);
    }
  }

  private final Cache<String, Definition> read =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_BYTES)
          .<String, Definition>weigher(
              (_, known) -> 1024 + 8 * known.value.length() + known.query.parameterBytes())
          .build();

  public static boolean isName(String name) {
    return NAME.matcher(name).matches();
  }

  /** Refuses a name or a text that no cluster can have. */
  public static void requireStorable(String name, String text) {
    if (!isName(name)) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "a query's name has up to 100 letters, digits, dots, hyphens and underscores, and begins with a letter or digit");
    }
    requireWithin(text.length() <= MOST_CHARACTERS, "a named query has at most 15,000 characters");
  }

  private static @Nullable String valueIn(Catalog catalog, String name) {
    return catalog.settings().get(QuerySettings.PREFIX + name);
  }

  private static String textIn(String value) {
    return value.substring(value.indexOf('\n') + 1);
  }

  private static Head headIn(String value) {
    return Json.readStored(value.substring(0, value.indexOf('\n')), Head.class);
  }

  public @Nullable Definition find(Catalog catalog, String name) {
    String value = valueIn(catalog, name);
    if (value == null) {
      return null;
    }
    Definition known = read.getIfPresent(name);
    if (known == null || !known.value.equals(value)) {
      Head head = headIn(value);
      known = new Definition(name, value, head.id, head.owner, new NamedQuery(textIn(value)));
      read.put(name, known);
    }
    return known;
  }

  /** In the order of their names. Each is read only when it is reached, since all may not fit. */
  public Iterator<Definition> all(Catalog catalog) {
    return keysIn(catalog).stream()
        .map(key -> requireNonNull(find(catalog, key.substring(QuerySettings.PREFIX.length()))))
        .iterator();
  }

  /** In the order of their names. */
  public static List<Stored> storedIn(Catalog catalog) {
    return keysIn(catalog).stream()
        .map(key -> key.substring(QuerySettings.PREFIX.length()))
        .map(name -> new Stored(name, requireNonNull(valueIn(catalog, name))))
        .toList();
  }

  private static List<String> keysIn(Catalog catalog) {
    return catalog.settings().keySet().stream()
        .filter(key -> key.startsWith(QuerySettings.PREFIX))
        .sorted()
        .toList();
  }

  /**
   * Stores a text that has been checked, and says whether the name was free. It waits.
   *
   * @param owner null to keep the present one, or for a new name the caller
   */
  public static boolean put(Call call, String name, String text, @Nullable String owner) {
    return change(
            call,
            name,
            text,
            (catalog, before) -> {
              String holder =
                  owner != null
                      ? owner
                      : before != null ? headIn(before).owner : holders(call).getFirst();
              if (before != null
                  && textIn(before).equals(text)
                  && headIn(before).owner.equals(holder)) {
                return before;
              }
              NamedQuery.requireReadable(text, catalog.level());
              String value = valueOf(text, holder);
              requireRoom(catalog, name, text);
              return value;
            })
        .created();
  }

  /**
   * Stores one that another cluster has, and gives the version. That one has kept to the limits.
   */
  public static long inherit(Call call, String name, String text, String owner) {
    return change(call, name, text, (_, _) -> valueOf(text, owner)).version();
  }

  private static String valueOf(String text, String owner) {
    String head = new String(Json.write(new Head(UUID.randomUUID().toString(), owner)), UTF_8);
    requireWithin(head.length() <= MOST_OWNER_CHARACTERS, "the owner's name is too long");
    return head + "\n" + text;
  }

  /** It waits, and fails if there is no such query. */
  public static void remove(Call call, String name) {
    change(
        call,
        name,
        "",
        (_, before) -> {
          if (before == null) {
            throw noSuchQuery(name);
          }
          return null;
        });
  }

  public static HindsightException noSuchQuery(String name) {
    return new HindsightException(
        ErrorCode.NOT_FOUND, "there is no query named %.100s".formatted(name));
  }

  /** Only its owner, or an administrator of every store, may change a query. */
  private static SettingWriter.Result change(
      Call call, String name, String body, SettingWriter.Edit edit) {
    return SettingWriter.change(
        call,
        QuerySettings.PREFIX + name,
        body,
        (snapshot, before) -> {
          if (snapshot.level() < Release.THIRD_LEVEL) {
            throw new HindsightException(
                ErrorCode.UNSUPPORTED,
                "named queries need level 3; finish the upgrade with 'hindsight cluster upgrade --finish'");
          }
          call.rights()
              .require(
                  before == null
                      || call.rights().admin() == Rights.ALL
                      || holders(call).contains(headIn(before).owner),
                  "change the query " + name + ", which another has stored");
          return edit.apply(snapshot, before);
        });
  }

  private static List<String> holders(Call call) {
    return call.backend().callers().keyHolders(call.caller());
  }

  /** Queries that are stored at the same moment may together pass these limits a little. */
  private static void requireRoom(Catalog catalog, String name, String text) {
    List<String> others =
        keysIn(catalog).stream().filter(key -> !key.equals(QuerySettings.PREFIX + name)).toList();
    requireWithin(others.size() < QuerySettings.MOST, "the limit is 4,096 named queries");
    long bytes =
        Stream.concat(
                Stream.of(text),
                others.stream().map(key -> requireNonNull(catalog.settings().get(key))))
            .mapToLong(ByteBufUtil::utf8Bytes)
            .sum();
    requireWithin(
        bytes <= MOST_BYTES_IN_ALL, "the named queries are over the limit of 4 MiB in all");
  }

  private static void requireWithin(boolean within, String limit) {
    if (!within) {
      throw new HindsightException(ErrorCode.LIMIT_EXCEEDED, limit);
    }
  }
}
