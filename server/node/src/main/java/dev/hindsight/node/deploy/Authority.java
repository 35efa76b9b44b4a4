package dev.hindsight.node.deploy;

import dev.hindsight.core.Time;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/** A cluster's own certificate authority. */
public final class Authority {
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** Certificates are dated back this far, for machines whose clocks are behind. */
  private static final Duration CLOCK_ERROR = Duration.ofDays(30);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private Authority(X509CertificateHolder certificate, PrivateKey key) {
    this.certificate = certificate;
    this.key = key;
  }

  public static Authority create(Secrets into) throws IOException {
    try {
      KeyPair keys = newKeys();
      X500Name name = new X500Name("CN=Hindsight authority " + UUID.randomUUID());
      Authority authority = selfSigned(name, keys, into);
      writePem(into.authorityKey(), new JcaPKCS8Generator(authority.key, null).generate());
      return authority;
    } catch (GeneralSecurityException | OperatorCreationException failure) {
      throw new IOException("cannot make a certificate: " + failure.getMessage(), failure);
    }
  }

  /** This authority's name and key with a later end. Both trust what either has issued. */
  Authority renewed(Secrets into) throws IOException {
    try {
      PublicKey known =
          new JcaPEMKeyConverter().getPublicKey(certificate.getSubjectPublicKeyInfo());
      return selfSigned(certificate.getSubject(), new KeyPair(known, key), into);
    } catch (GeneralSecurityException | OperatorCreationException failure) {
      throw new IOException("cannot make a certificate: " + failure.getMessage(), failure);
    }
  }

  private static Authority selfSigned(X500Name name, KeyPair keys, Secrets into)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    X509v3CertificateBuilder draft =
        draft(name, name, keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    Authority authority = new Authority(sign(draft, keys.getPrivate()), keys.getPrivate());
    writePem(into.authority(), authority.certificate);
    return authority;
  }

  public static Authority read(Secrets from) throws IOException {
    if (readPem(from.authority()) instanceof X509CertificateHolder certificate
        && readPem(from.authorityKey()) instanceof PrivateKeyInfo key) {
      return new Authority(certificate, new JcaPEMKeyConverter().getPrivateKey(key));
    }
    throw Usage.error(from.folder() + " does not hold a certificate authority");
  }

  /** Writes a key and a certificate that are good for a node's name and for its hosts. */
  public void issue(String node, List<String> hosts, Secrets into) throws IOException {
    try {
      KeyPair keys = newKeys();
      GeneralName[] names =
          Stream.concat(
                  Stream.of(new GeneralName(GeneralName.dNSName, node)),
                  hosts.stream().map(Authority::nameOf))
              .toArray(GeneralName[]::new);
      KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder draft =
          draft(certificate.getSubject(), new X500Name("CN=" + node), keys)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
      writePem(into.authority(), certificate);
      writePem(into.certificate(), sign(draft, key));
      writePem(into.key(), new JcaPKCS8Generator(keys.getPrivate(), null).generate());
    } catch (GeneralSecurityException | OperatorCreationException failure) {
      throw new IOException("cannot make a certificate: " + failure.getMessage(), failure);
    }
  }

  private static GeneralName nameOf(String host) {
    return Host.isNumeric(host)
        ? new GeneralName(GeneralName.iPAddress, host.replaceAll("[\\[\\]]", ""))
        : new GeneralName(GeneralName.dNSName, host);
  }

  /** When a node's certificate or its authority's ends, whichever comes first. */
  public static Instant firstEnd(Secrets node) throws IOException {
    Instant first = Instant.MAX;
    for (Path file : List.of(node.authority(), node.certificate())) {
      if (readPem(file) instanceof X509CertificateHolder certificate) {
        first = Collections.min(List.of(first, certificate.getNotAfter().toInstant()));
      }
    }
    return first;
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair keys)
      throws IOException, GeneralSecurityException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(Time.now().minus(CLOCK_ERROR)),
            Date.from(Time.now().plus(VALIDITY)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws OperatorCreationException {
    return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
  }

  private static void writePem(Path file, Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    TextFiles.writePrivate(file, text.toString());
  }

  private static @Nullable Object readPem(Path file) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(TextFiles.read(file)))) {
      return parser.readObject();
    }
  }
}
