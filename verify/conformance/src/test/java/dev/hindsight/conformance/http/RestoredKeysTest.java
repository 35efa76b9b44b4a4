package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.gateway.write.ReturningKeys;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.KeyTable;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key is acknowledged exactly while its write is there, and a restore can always be finished. */
class RestoredKeysTest extends OnTwoClusters {
  private static Client.Reply keyed(Client client, int number) {
    return insert(client.with("Idempotency-Key", "b" + number), "b", "urn:store:b");
  }

  @Test
  void aWriteThatIsLostWithItsStoreAppliesWhenItIsSentAgain() throws Exception {
    long kept = version(write(primary, 1));
    save();
    keyed(primary, 2).ok();
    write(primary, 3).ok();
    attach();
    dropStoreB(first);
    addStoreB(first, primary);
    assertEquals(0, run(primary, "restore", "--store=b", saved, "--to", kept));
    save();
    assertEquals(0, promoteAlone());
    for (Client cluster : List.of(primary, other)) {
      write(cluster, 1).ok();
      keyed(cluster, 2).ok();
      assertEquals(4, export(cluster).size());
      assertEquals(400, write(cluster, 3).status(), "half of it is left");
    }
  }

  @Test
  void andSoItDoesAfterARestoreFromABackupOfTheStandby() throws Exception {
    Path ofStandby = folder.resolve("of-standby");
    keyed(primary, 1).ok();
    attach();
    assertEquals(0, run(other, "backup", ofStandby));
    dropStoreB(first);
    addStoreB(first, primary);
    save();
    assertEquals(0, promoteAlone());
    assertEquals(0, run(other, "backup", ofStandby));
    try (SmallCluster third = new SmallCluster(folder.resolve("third"))) {
      Client restored = third.gateway();
      assertEquals(0, run(restored, "restore", ofStandby));
      assertEquals(List.of(), export(restored));
      keyed(restored, 1).ok();
      assertEquals(1, export(restored).size());
    }
  }

  @Test
  void aWriteThatARestoreUndoesIsNotAcknowledgedUntilItIsBack() throws Exception {
    long before = version(keyed(primary, 1));
    save();
    primary
        .send(
            "POST",
            "/load?store=b&replace=true",
            "application/n-triples",
            OnSmallCluster.numbered(2))
        .ok();
    keyed(primary, 2).ok();
    long last = version(write(primary, 3));
    List<String> all = export(primary);
    attach();
    primary.send("POST", "/rollback?store=b&to=" + before).ok();
    assertEquals(last, version(write(primary, 3)), "a rollback is only a later write");
    assertEquals(0, run(primary, "restore", "--store=b", saved, "--to", before));
    assertUndone(primary);

    save();
    assertEquals(0, promoteAlone());
    assertUndone(other);
    assertEquals(0, run(primary, "restore", "--store=b", saved));
    assertUndone(primary);

    long without = newest();
    save();
    assertEquals(0, run(primary, "restore", "--store=b", saved, "--to", last));
    keyed(primary, 2).ok();
    write(primary, 3).ok();
    assertEquals(all, export(primary));
    assertEquals(0, run(primary, "restore", "--store=b", saved, "--to", without));
    assertUndone(primary);
  }

  /** The backup learns that the key has expired from the ledger, or else finds out by itself. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatHadExpiredIsStillRefusedAfterARestore(boolean growing) {
    keyed(primary, 1).ok();
    if (growing) {
      save();
    }
    addManyKeys();
    keyed(primary, 2).ok();
    save();
    assertEquals(0, run(other, "restore", saved));

    assertTrue(keyed(other, 1).body().contains("too old"));
    keyed(other, 2).ok();
    assertEquals(export(primary), export(other));
  }

  private void addManyKeys() {
    byte[] others = new byte[260_000 * KeyTable.BARE_KEY_BYTES];
    // With versions of 0 they count as the cluster's own.
    for (int key = 0; key < 260_000; key++) {
      ByteBuffer.wrap(others).putInt(key * KeyTable.BARE_KEY_BYTES, key);
    }
    for (byte[] part : ReturningKeys.inParts(others)) {
      first.ledger().submit(new Command.Remember(KeyTable.ofBare(part, 1))).join();
    }
  }

  private static Client.Reply dated(Client cluster, long millis, int number) {
    UUID key = new UUID(millis << 16 | 0x7000, Long.MIN_VALUE | number);
    return cluster.with("Idempotency-Key", key.toString()).update("INSERT DATA { [] <urn:p> 1 }");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreRefusesEveryKeyAsOldAsOneThatItsBackupLeftOut(boolean growing) {
    long now = System.currentTimeMillis();
    long future = now + 86_400_000;
    if (growing) {
      save();
    }
    dated(primary, now - 60_000, 1).ok();
    dated(primary, future, 1).ok();
    addManyKeys();
    save();
    assertEquals(0, run(other, "restore", saved));

    for (int number : List.of(1, 2)) {
      Client.Reply refusal = dated(other, now - 60_000, number);
      assertEquals("IDEMPOTENCY_KEY_TOO_OLD", refusal.json().path("reason").asText());
    }
    dated(other, future, 1).ok();
    assertEquals(export(primary), export(other));
    dated(other, now, 1).ok();
  }

  private static void assertUndone(Client cluster) {
    keyed(cluster, 1).ok();
    assertEquals(400, keyed(cluster, 2).status());
    assertEquals(400, write(cluster, 3).status());
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST /load", "POST /keys?store=a"})
  void aRestoreThatIsCutOffAfterARequestIsFinishedByAnother(String last) throws Exception {
    boolean hasKeys = last.contains("keys");
    (hasKeys ? write(primary, 1) : insert(primary, "b", "urn:g")).ok();
    save();
    try (BreakingProxy proxy =
        new BreakingProxy(other, request -> request.startsWith(last), true)) {
      assertEquals(1, run(proxy.client(), "restore", saved));
    }
    assertEquals(0, run(other, "restore", saved));
    if (hasKeys) {
      write(other, 1).ok();
    }
    assertEquals(export(primary), export(other));
  }

  @Test
  void aRestoreFromTheClustersOwnBackupKeepsTheKeysOfItsRevocations() {
    Client gateway = first.gateway("root", List.of(), List.of());
    Client root = gateway.token("root");
    Supplier<String> create =
        () ->
            root.send(
                    "POST", "/tokens", "application/json", "{\"name\": \"ann\", \"read\": [\"*\"]}")
                .json()
                .get("token")
                .asText();
    Runnable revoke = () -> root.with("Idempotency-Key", "once").send("DELETE", "/tokens/ann").ok();
    String earlier = create.get();
    revoke.run();
    String later = create.get();
    keyed(primary, 1).ok();
    save();
    assertEquals(0, run(primary, "restore", "--store=b", saved));
    revoke.run();
    assertEquals(401, gateway.token(earlier).query("ASK {}").status());
    gateway.token(later).query("ASK {}").ok();
  }

  @Test
  void aRestoreGoesOnIfItsOwnLoadLeavesTheGatewayOverloaded() throws Exception {
    write(primary, 1).ok();
    save();
    AtomicBoolean refused = new AtomicBoolean();
    AtomicBoolean due = new AtomicBoolean();
    // It waits for the request's body, so that hanging up resets nothing.
    try (ByteRelay relay =
        new ByteRelay(
            other,
            bytes -> {
              due.compareAndSet(false, bytes.startsWith("POST /keys"));
              return !due.get() || bytes.endsWith("\r\n\r\n") || refused.getAndSet(true);
            })) {
      relay.farewell =
          "HTTP/1.1 429 \r\nConnection: close\r\nContent-Length: 21\r\n\r\n{\"code\":\"OVERLOADED\"}";
      assertEquals(0, run(new Client(relay.url(), List.of()), "restore", saved));
    }
    assertTrue(refused.get());
    write(other, 1).ok();
    assertEquals(export(primary), export(other));
  }
}
