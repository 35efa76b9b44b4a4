package dev.hindsight.ledger.member;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.Safeguards;
import dev.hindsight.ledger.protocol.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ImagesTest implements Scheduler {
  private static final byte[] PAGE = new byte[LogPage.FULL_BYTES];

  private final List<Runnable> due = new ArrayList<>();
  private final Images images =
      new Images(
          new MemberContext(
              null,
              List.of(),
              List.of(),
              Layout.EMPTY,
              _ -> {},
              this,
              this,
              () -> 0,
              new Random(1),
              Safeguards.NONE,
              1));
  private long nowMicros;
  private int made;

  @Override
  public long nowMicros() {
    return nowMicros;
  }

  @Override
  public void afterMicros(long micros, Runnable task) {
    due.add(task);
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  private void pass(long millis) {
    nowMicros += 1_000 * millis;
    List<Runnable> tasks = List.copyOf(due);
    due.clear();
    tasks.forEach(Runnable::run);
  }

  private CompletableFuture<byte[]> begin(long index, byte[]... records) {
    LogPage.Request request = new LogPage.Request(LogPage.COMMITTED, 0, index);
    return images.inTurn(
        request,
        () -> {
          if (!images.reaches(index) && images.hasRoom()) {
            made++;
            images.add(nowMicros, completedFuture(List.of(records)));
          }
          return images.read(request);
        });
  }

  @Test
  void keepersThatEachNeedALaterEntryWaitAndShareAnImage() {
    List<CompletableFuture<byte[]>> copies = new ArrayList<>();
    for (int keeper = 0; keeper < 72; keeper++) {
      pass(1);
      copies.add(begin(nowMicros, new byte[100]));
    }
    pass(600);

    copies.forEach(copy -> assertTrue(copy.resultNow().length > 100));
    assertEquals(4, made);
  }

  @Test
  void aCopyToASlowDiskKeepsItsImage() {
    long edition = new Decoder(begin(nowMicros, PAGE, PAGE).resultNow()).fixed();
    for (int other = 0; other < 4; other++) {
      pass(600);
      assertTrue(begin(nowMicros, PAGE).isDone());
    }

    assertTrue(images.read(new LogPage.Request(edition, 1, 0)).resultNow().length > PAGE.length);
  }
}
