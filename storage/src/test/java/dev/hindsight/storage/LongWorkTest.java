package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LongWorkTest {
  private static String niceness() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    return status.substring(status.lastIndexOf(')')).split(" ", -1)[17];
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyALargeJobRunsAtTheLowestPriority() throws IOException {
    String usual = niceness();

    assertEquals("19", LongWork.run(LongWork.LEAST_ITEMS, LongWorkTest::niceness));
    assertEquals(usual, LongWork.run(LongWork.LEAST_ITEMS - 1, LongWorkTest::niceness));
  }

  @Test
  void aFullDiskIsStillAFullDisk() {
    assertThrows(
        NotWritten.class,
        () ->
            LongWork.run(
                LongWork.LEAST_ITEMS,
                () -> {
                  throw new NotWritten(new IOException("no space"));
                }));
  }
}
