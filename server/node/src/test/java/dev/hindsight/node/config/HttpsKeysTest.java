package dev.hindsight.node.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.CertificateWatch;
import dev.hindsight.gateway.http.HttpsFiles;
import dev.hindsight.node.deploy.Authority;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator's own certificate for HTTPS, read with the libraries that a node has. */
class HttpsKeysTest {
  private static final Instant END = Instant.parse("2099-01-01T00:00:00Z");

  @ParameterizedTest
  @CsvSource({
    "RSA, 2048, SHA256withRSA",
    "EC, 256, SHA256withECDSA",
    "EC, 384, SHA384withECDSA",
    "EC, 521, SHA512withECDSA",
    "Ed25519, 255, Ed25519"
  })
  void aCertificateIsTakenWithItsOwnKeyAlone(
      String algorithm, int bits, String signature, @TempDir Path folder) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(bits);
    HttpsFiles files = filesOf(generator.generateKeyPair(), signature, folder);
    assertEquals(END, files.load().end());

    write(files.key(), new JcaPKCS8Generator(generator.generateKeyPair().getPrivate(), null));
    String refusal = assertThrows(HindsightException.class, files::load).getMessage();
    assertTrue(refusal.endsWith("they do not match"), refusal);
  }

  @Test
  void aKindOfKeyThatClientsLackIsRefused(@TempDir Path folder) throws Exception {
    HttpsFiles files =
        filesOf(KeyPairGenerator.getInstance("Ed448").generateKeyPair(), "Ed448", folder);
    assertTrue(assertThrows(HindsightException.class, files::load).getMessage().endsWith("Ed448"));
  }

  private static HttpsFiles filesOf(KeyPair own, String signature, Path folder) throws Exception {
    X500Name name = new X500Name("CN=localhost");
    Path certificate =
        write(
            folder.resolve("certificate.pem"),
            new JcaX509v3CertificateBuilder(
                    name,
                    BigInteger.ONE,
                    Date.from(Instant.EPOCH),
                    Date.from(END),
                    name,
                    own.getPublic())
                .build(new JcaContentSignerBuilder(signature).build(own.getPrivate())));
    return new HttpsFiles(
        certificate,
        write(folder.resolve("key.pem"), new JcaPKCS8Generator(own.getPrivate(), null)));
  }

  @Test
  void filesThatCouldNotBeReadAreTriedAgain(@TempDir Path folder) throws IOException {
    Secrets own = new Secrets(folder);
    Authority authority = Authority.create(own);
    authority.issue("node", List.of(), own);
    CertificateWatch watch =
        new CertificateWatch(() -> new HttpsFiles(own.certificate(), own.key()));
    authority.issue("node", List.of(), own);
    // Like a change of its owner, this leaves the file's time alone.
    String key = Files.readString(own.key());
    Files.setLastModifiedTime(Files.writeString(own.key(), ""), FileTime.fromMillis(0));
    assertTrue(watch.renewal().isEmpty());
    Files.setLastModifiedTime(Files.writeString(own.key(), key), FileTime.fromMillis(0));
    assertTrue(watch.renewal().isPresent());
  }

  private static Path write(Path file, Object content) throws IOException {
    try (JcaPEMWriter pem = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      pem.writeObject(content);
    }
    return file;
  }
}
