package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

/** A file loads whole, or the answer says what was left out, or nothing changes. */
class WholeFilesTest extends OnSmallCluster {
  private static final String GRAPH = "/data?graph=urn:g";
  private static final String MISSPELT = "{\"@id\": \"urn:a\", \"urn:p\": 1, \"nmae\": 2}";

  private static byte[] zip(String... namesAndTexts) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(packed)) {
      for (int at = 0; at < namesAndTexts.length; at += 2) {
        zip.putNextEntry(new ZipEntry(namesAndTexts[at]));
        zip.write(namesAndTexts[at + 1].getBytes(UTF_8));
      }
    }
    return packed.toByteArray();
  }

  @Test
  void theAnswerToAnUploadNamesUndefinedKeys() {
    Client.Reply reply = client.send("POST", "/load", "application/ld+json", MISSPELT).ok();
    assertEquals("[\"nmae\"]", String.valueOf(reply.json().get("ignoredKeys")));
  }

  @Test
  void theAnswerToLoadNamesWhatWasLeftOut() throws IOException {
    byte[] archive = zip("a.jsonld", MISSPELT, "part2.txt", numbered(1));
    try (MockServer site =
        MockServer.start(
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(200, archive.length);
                exchange.getResponseBody().write(archive);
              }
            })) {
      String address = site.address() + "dump.zip";
      Client allowing = cluster.gateway(null, List.of(), List.of(address));
      var answer = allowing.update("LOAD <" + address + ">").ok().json();
      assertEquals(address + "/part2.txt", answer.path("ignoredFiles").path(0).asText());
      assertEquals("nmae", answer.path("ignoredKeys").path(0).asText());
    }
  }

  @Test
  void loadRefusesLinesThatEndWithTheirConnection() throws IOException {
    try (ServerSocket site = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> answerWithoutLength(site));
      String address = "http://127.0.0.1:" + site.getLocalPort() + "/a.nt";
      Client allowing = cluster.gateway(null, List.of(), List.of(address));
      assertEquals("502 SERVICE_FAILED", allowing.update("LOAD <" + address + ">").problem());
      assertEquals(List.of(), client.quads());
    }
  }

  private static void answerWithoutLength(ServerSocket site) {
    try (Socket gateway = site.accept()) {
      gateway.getInputStream().skipNBytes(1);
      gateway.getOutputStream().write(("HTTP/1.0 200 OK\r\n\r\n" + numbered(3)).getBytes(UTF_8));
      gateway.shutdownOutput();
      gateway.getInputStream().readAllBytes();
    } catch (IOException _) {
      // The gateway has seen enough.
    }
  }

  @Test
  void whatTheHeadersSayOfABodyIsHeeded() {
    String triple = "<urn:a> <urn:p> \"é\" .";
    client.send("PUT", GRAPH, "text/turtle; charset=utf-8", triple).ok();
    List<String> before = client.quads();
    String unsupported = "415 UNSUPPORTED_MEDIA_TYPE";
    assertEquals(
        unsupported, client.send("PUT", GRAPH, "text/turtle; charset=latin1", triple).problem());
    assertEquals(
        unsupported,
        client.with("Content-Encoding", "br").send("PUT", GRAPH, "text/turtle", "").problem());
    assertEquals(
        "400 BAD_DATA",
        client.with("Content-Encoding", "gzip").send("PUT", GRAPH, "text/turtle", "").problem());
    assertEquals("400 BAD_DATA", client.send("PUT", GRAPH, "application/zip", "").problem());
    assertEquals(before, client.quads());
  }

  @Test
  void aFileWithNoGoodLineIsRefusedInAnArchiveToo() throws IOException {
    byte[] archive = zip("a.nt", numbered(1), "b.nt", "oops\n");
    assertEquals(
        "400 BAD_DATA", client.send("POST", "/load?name=a.zip&skip-bad=true", archive).problem());
  }
}
