package dev.hindsight.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.gateway.routes.Fleet;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KnownNodesTest {
  /** Each letter is a gateway that answers. Its node is ready if that is a capital. */
  @ParameterizedTest
  @CsvSource({"AbC, b", "abC, ab", "abc, a", "a, ''"})
  void unreadyGatewaysStepAsideButNeverAllOfThem(String answering, String spared) {
    List<Fleet.Member> gateways =
        answering
            .chars()
            .mapToObj(
                name ->
                    new Fleet.Member(
                        Character.toString(name),
                        List.of(),
                        true,
                        Character.isUpperCase(name),
                        false,
                        0,
                        0,
                        0))
            .toList();

    assertEquals(
        spared,
        gateways.stream()
            .filter(gateway -> !gateway.ready())
            .map(Fleet.Member::name)
            .filter(name -> KnownNodes.canSpare(name, gateways))
            .collect(Collectors.joining()));
  }
}
