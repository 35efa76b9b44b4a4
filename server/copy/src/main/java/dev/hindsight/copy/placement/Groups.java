package dev.hindsight.copy.placement;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One placement.
 *
 * @param reason why it was last changed, for an operator
 */
public record Groups(List<Group> all, String reason) {
  public static final Groups NONE = new Groups(List.of(), "");

  /** The group that a gateway is to hold. */
  public @Nullable Group of(String gateway) {
    return all.stream().filter(group -> group.holders().contains(gateway)).findAny().orElse(null);
  }

  /** Those that are not being given up. */
  public List<Group> wanted() {
    return all.stream().filter(group -> !group.holders().isEmpty()).toList();
  }

  byte[] encode() {
    return new Encoder().list(all, (out, group) -> group.encode(out)).string(reason).toBytes();
  }

  static Groups decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    return new Groups(in.list(Group::decode), in.string());
  }
}
