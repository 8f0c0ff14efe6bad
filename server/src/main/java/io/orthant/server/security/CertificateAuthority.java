package io.orthant.server.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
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
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The private authority of one cluster, which signs its nodes' certificates. */
record CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);

    /** The longest validity that Apple's clients accept from a private authority. */
    private static final Duration NODE_VALIDITY = Duration.ofDays(825);

    /** Validity starts this much earlier, for machines whose clocks are behind. */
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);

    /** RFC 5280 allows 20 octets. */
    private static final int SERIAL_NUMBER_BITS = 128;

    static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    static CertificateAuthority create() throws GeneralSecurityException, IOException {
        KeyPair keys = generateKeyPair();
        // A unique name lets one trust store hold the authorities of several clusters.
        X500Name name =
                new X500Name("CN=Orthant cluster " + generateSerialNumber().toString(16));
        X509v3CertificateBuilder builder = beginCertificate(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        return new CertificateAuthority(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
    }

    /** Returns a certificate for both ends of a TLS connection, valid for each DNS name or IP address in {@code names}. */
    X509CertificateHolder issueCertificate(PublicKey nodeKey, Collection<String> names)
            throws GeneralSecurityException, IOException {
        GeneralName[] alternativeNames = names.stream()
                .map(name -> new GeneralName(
                        NetUtil.isValidIpV4Address(name) || NetUtil.isValidIpV6Address(name)
                                ? GeneralName.iPAddress
                                : GeneralName.dNSName,
                        name))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder builder = beginCertificate(
                        certificate.getSubject(), new X500Name("CN=Orthant node"), nodeKey, NODE_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils()
                                .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
        return signCertificate(builder, key);
    }

    @SuppressWarnings("JavaUtilDate") // The type that Bouncy Castle takes.
    private static X509v3CertificateBuilder beginCertificate(
            X500Name issuer, X500Name subject, PublicKey subjectKey, Duration validity)
            throws GeneralSecurityException, IOException {
        Instant start = Instant.now().minus(CLOCK_SKEW);
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        generateSerialNumber(),
                        Date.from(start),
                        Date.from(start.plus(validity)),
                        subject,
                        subjectKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(subjectKey));
    }

    private static BigInteger generateSerialNumber() {
        return new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()).add(BigInteger.ONE);
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey signingKey)
            throws GeneralSecurityException {
        try {
            return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }
}
