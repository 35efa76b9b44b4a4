package dev.hindsight.writer;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MajoritiesTest {
  @Test
  void aFailedWriteNamesItsShardAsTheStatusDoes() {
    Layout layout =
        Layout.EMPTY
            .with(new LayoutChange.AddStore("drugs", List.of(List.of("node"))))
            .with(new LayoutChange.AddStore("trials", List.of(List.of("node"))));
    var cause = new HindsightException(ErrorCode.NODE_UNREACHABLE, "it is down");

    String message = Majorities.noMajority(layout, layout.shard(1), cause).getMessage();

    assertTrue(message.contains("shard trials/0 "), message);
  }
}
