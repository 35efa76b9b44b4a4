package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RequestMemory;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryTurnTest {
  @Test
  void theEarliestThatAsksGoesNext() {
    MemoryTurn turn = new MemoryTurn();
    MemoryAccount account = new MemoryAccount(1 << 30);
    RequestMemory first = new RequestMemory(account);
    RequestMemory second = new RequestMemory(account);
    RequestMemory third = new RequestMemory(account);
    List.of(first, second, third).forEach(request -> turn.tryJoin(request, false, 0));
    assertTrue(turn.tryTake(first, 1));
    assertFalse(turn.tryTake(third, 2));
    assertFalse(turn.tryTake(second, 3));

    turn.giveUp(first);

    assertFalse(turn.tryTake(third, 4));
    assertTrue(turn.tryTake(second, 5));
  }
}
