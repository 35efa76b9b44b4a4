package dev.hindsight.node.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.HttpsFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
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
    "Ed25519, 255, Ed25519",
    "Ed448, 448, Ed448"
  })
  void aCertificateIsTakenWithItsOwnKeyAlone(
      String algorithm, int bits, String signature, @TempDir Path folder) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(bits);
    KeyPair own = generator.generateKeyPair();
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
    Path key = folder.resolve("key.pem");
    HttpsFiles files = new HttpsFiles(certificate, key);

    write(key, new JcaPKCS8Generator(own.getPrivate(), null));
    assertEquals(END, files.load().end());

    write(key, new JcaPKCS8Generator(generator.generateKeyPair().getPrivate(), null));
    String refusal = assertThrows(HindsightException.class, files::load).getMessage();
    assertTrue(refusal.endsWith("they do not match"), refusal);
  }

  private static Path write(Path file, Object content) throws IOException {
    try (JcaPEMWriter pem = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      pem.writeObject(content);
    }
    return file;
  }
}
