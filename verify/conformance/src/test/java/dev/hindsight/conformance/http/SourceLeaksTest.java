package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.MockSource.redirect;
import static dev.hindsight.conformance.http.MockSource.send;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

/** What a refresh shows, and on whose authority it writes. */
class SourceLeaksTest extends WithSource {
  private static final String TOKEN = "s3cr3t/Token+OfThe=Lab0123";

  /** All that gateways keep of their sources. */
  private String kept() throws IOException {
    StringBuilder text = new StringBuilder(status(one).toString()).append(status(two));
    for (String gateway : GATEWAYS) {
      Path file = cluster.auditFile().resolveSibling(gateway + ".sources");
      text.append(Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "");
    }
    return text + cluster.auditText();
  }

  @Test
  void aSecretThatTheServerRepeatsIsNeverShown() throws IOException {
    Path file = Files.writeString(folder.resolve("bearer"), "Bearer " + TOKEN);
    String escaped = URLEncoder.encode(TOKEN, UTF_8);
    mirror.detour =
        _ -> {
          throw new IOException("it drops the connection");
        };
    List<MockSource.Detour> repeats =
        List.of(
            exchange -> redirect(exchange, 307, mirror.address() + "a?access_token=" + escaped),
            exchange -> redirect(exchange, 307, mirror.address() + escaped),
            exchange -> redirect(exchange, 307, "ftp:/" + escaped),
            exchange -> send(exchange, 400, TOKEN.replace("/", "\\/").getBytes(UTF_8)),
            exchange ->
                send(
                    exchange,
                    200,
                    TOKEN.substring(0, 19).getBytes(UTF_8),
                    "Content-Type",
                    "text/turtle"));

    for (String kind : List.of("dump", "endpoint")) {
      set(one, kind, endpoint(), "credentialFile", file.toString()).ok();
      for (MockSource.Detour repeat : repeats) {
        source.detour = repeat;
        String told = refresh(two).body() + kept();
        if (kind.equals("endpoint")) {
          told += one.query("ASK { SERVICE <%s> { ?s ?p ?o } }".formatted(endpoint())).body();
        }
        assertTrue(told.contains("> failed: "), told);
        assertFalse(told.contains("s3cr3t") || told.contains("OfThe"), told);
      }
    }
  }

  @Test
  void norIsOneInTheAddressOfAContext() throws IOException {
    Path file = Files.writeString(folder.resolve("bearer"), "Bearer " + TOKEN);
    byte[] document =
        "{\"@context\": \"%sterms?access_token=%s\", \"@id\": \"urn:s\", \"p\": 1}"
            .formatted(mirror.address(), URLEncoder.encode(TOKEN, UTF_8))
            .getBytes(UTF_8);
    source.detour = exchange -> send(exchange, 200, document);
    set(one, "dump", source.address() + "all.jsonld", "credentialFile", file.toString()).ok();

    for (int status : List.of(404, 206)) {
      mirror.detour = exchange -> send(exchange, status, new byte[1]);
      String told = refresh(two).body() + kept();
      assertTrue(told.contains("> failed: "), told);
      assertFalse(told.contains("s3cr3t") || told.contains("OfThe"), told);
    }
  }

  @Test
  void aFailureKeepsNoValueOfANoCopyStore() throws IOException {
    one.send("POST", "/claim/no-copy", "text/plain", "a").ok();
    set(one, "dump", source.address() + "all.ttl").ok();
    source.turtle = "<urn:s> \"Ann Miller\" .";

    assertTrue(refresh(two).body().contains("Ann Miller"));

    assertTrue(kept().contains("its file cannot be read"));
    assertFalse(kept().contains("Ann Miller"), kept());
  }

  @Test
  void aFailureIsOneLineWhateverTheServerSends() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry("a\nINFO forged\033[2J.nt"));
    }
    source.detour = exchange -> send(exchange, 200, bytes.toByteArray());
    set(one, "dump", source.address() + "all.zip").ok();

    assertEquals(502, refresh(one).status());

    String error = status(one).path("error").asText();
    assertTrue(error.contains("forged") && error.matches("\\P{Cc}*"), error);
  }

  @Test
  void theAuditLogNamesTheGraphsOfARefresh() throws IOException {
    one.send("POST", "/load?store=a", "application/trig", "<urn:old> { <urn:s> <urn:p> 1 }").ok();
    source.detour =
        exchange -> send(exchange, 200, "<urn:new> { <urn:s> <urn:p> 1 }".getBytes(UTF_8));
    set(one, "dump", source.address() + "all.trig").ok();
    refresh(one).ok();

    String line =
        cluster
            .auditText()
            .lines()
            .filter(each -> each.contains("\"event\":\"refresh\",\"store\""))
            .findFirst()
            .orElseThrow();
    assertTrue(
        line.contains("\"stores\":[\"a\"]")
            && line.contains("urn:new")
            && (line.contains("urn:old") || line.contains("\"emptied\":[\"a\"]")),
        line);
  }

  @Test
  void aRefreshDoesNotCommitOnceItsTokenIsRevoked() {
    CompletableFuture<Void> asked = new CompletableFuture<>();
    CompletableFuture<Void> revoked = new CompletableFuture<>();
    Client writer = holderOf("{\"name\": \"writer\", \"write\": [\"a\"]}");
    set(one, "dump", source.address() + "all.ttl").ok();
    source.detour =
        exchange -> {
          if (!asked.complete(null)) {
            return send(exchange, 503, new byte[0]);
          }
          revoked.join();
          return false;
        };
    var late = CompletableFuture.supplyAsync(() -> refresh(writer), Thread::startVirtualThread);
    asked.join();
    one.send("DELETE", "/tokens/writer").ok();
    revoked.complete(null);

    assertTrue(late.join().status() >= 400);
    // This one waits for the first to end.
    assertEquals(502, refresh(one).status());
    assertEquals(List.of(), one.quads());
  }
}
