package dev.hindsight.gateway.http;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecipientTest {
  @Test
  void aClientMayMergeSeveralLargeDownloadsButNotTakeAll() {
    List<Recipient> begun = new ArrayList<>();
    try {
      while (begun.size() < 100 && new Recipient("merge").hasRoom()) {
        begun.add(new Recipient("merge"));
        begun.getLast().beginDownload(MemoryAccount.PROCESS.limitBytes() / 6);
      }

      assertTrue(begun.size() >= 8, begun.size() + " began");
      assertFalse(new Recipient("merge").hasRoom());
      assertTrue(new Recipient("other").hasRoom());
    } finally {
      begun.forEach(Recipient::endDownload);
    }
  }
}
