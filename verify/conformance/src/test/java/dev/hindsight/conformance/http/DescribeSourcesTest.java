package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** A DESCRIBE says where its triples came from. */
class DescribeSourcesTest extends OnSmallCluster {
  @Test
  void triplesThatMayNotBeCopiedNeverComeFromTheCache() {
    load("b", "<urn:x> <urn:p> \"secret\" .");
    Client wary = cluster.gatewayNotCopying("b");
    String describe = "/sparql?copies=off&query=" + Client.encode("DESCRIBE <urn:x>");
    for (int time = 0; time < 4; time++) {
      Client.Reply reply = wary.get(describe).ok();
      assertTrue(reply.body().contains("secret"));
      assertEquals("stores", reply.header("Hindsight-Served"));
    }
    SmallCluster.await(() -> client.get(describe).header("Hindsight-Served").equals("cache"));
  }
}
