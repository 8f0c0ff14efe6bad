package io.orthant.server.security;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.server.runtime.PrivateFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * Creates a cluster's credentials. The authority's key and the admin token stay with the operator; each host gets only its
 * own subdirectory.
 *
 * <pre>
 * ca.pem  ca-key.pem  admin-token
 * HOST/   ca.pem  node.pem  node-key.pem  admin-token.sha256
 * </pre>
 */
public final class SecurityDirectory {
    public static final String CA_CERTIFICATE = "ca.pem";
    public static final String ADMIN_TOKEN = "admin-token";

    static final String NODE_CERTIFICATE = "node.pem";
    static final String NODE_KEY = "node-key.pem";
    static final String ADMIN_TOKEN_HASH = "admin-token.sha256";

    private static final String CA_KEY = "ca-key.pem";
    private static final String CERTIFICATE_LABEL = "CERTIFICATE";
    private static final String KEY_LABEL = "PRIVATE KEY";
    private static final Pattern HOST = Pattern.compile("[A-Za-z0-9:][A-Za-z0-9:.-]{0,252}");

    private SecurityDirectory() {}

    /** Like {@link #create(Path, List, List)}, with no shared names. */
    public static void create(Path directory, List<String> hosts) throws IOException {
        create(directory, hosts, List.of());
    }

    /**
     * Issues a new certificate for each of {@code hosts}. An existing authority and admin token are kept, so a second call
     * adds hosts or renews their certificates.
     *
     * @param sharedNames further names in every certificate, such as that of a load balancer
     */
    public static void create(Path directory, List<String> hosts, List<String> sharedNames) throws IOException {
        Stream.concat(hosts.stream(), sharedNames.stream()).forEach(host -> {
            if (!HOST.matcher(host).matches()) {
                throw new IllegalArgumentException(
                        "host " + TagNames.describe(host) + " is not a DNS name or IP address");
            }
        });
        PrivateFiles.createMissingDirectory(directory);
        try {
            CertificateAuthority authority = loadOrCreateAuthority(directory);
            if (!Files.exists(directory.resolve(ADMIN_TOKEN))) {
                writePrivateFile(directory.resolve(ADMIN_TOKEN), TokenRegistry.generateToken() + "\n");
            }
            String tokenHash = TokenRegistry.hashToken(
                    Files.readString(directory.resolve(ADMIN_TOKEN)).strip());
            for (String host : hosts) {
                Set<String> names = new LinkedHashSet<>(List.of(host));
                names.addAll(List.of("localhost", "127.0.0.1"));
                names.addAll(sharedNames);
                KeyPair keys = CertificateAuthority.generateKeyPair();
                Path hostDirectory = directory.resolve(host);
                PrivateFiles.createMissingDirectory(hostDirectory);
                writePem(
                        hostDirectory.resolve(NODE_KEY),
                        KEY_LABEL,
                        keys.getPrivate().getEncoded());
                writeCertificate(
                        hostDirectory.resolve(NODE_CERTIFICATE), authority.issueCertificate(keys.getPublic(), names));
                writeCertificate(hostDirectory.resolve(CA_CERTIFICATE), authority.certificate());
                writePrivateFile(hostDirectory.resolve(ADMIN_TOKEN_HASH), tokenHash + "\n");
            }
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot create certificates in " + directory + ": " + e.getMessage(), e);
        }
    }

    private static CertificateAuthority loadOrCreateAuthority(Path directory)
            throws IOException, GeneralSecurityException {
        Path certificateFile = directory.resolve(CA_CERTIFICATE);
        Path keyFile = directory.resolve(CA_KEY);
        if (Files.exists(certificateFile)) {
            return new CertificateAuthority(
                    new X509CertificateHolder(readPem(certificateFile)),
                    KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(readPem(keyFile))));
        }
        CertificateAuthority authority = CertificateAuthority.create();
        writePem(keyFile, KEY_LABEL, authority.key().getEncoded());
        writeCertificate(certificateFile, authority.certificate());
        return authority;
    }

    private static byte[] readPem(Path file) throws IOException {
        try (PemReader reader = new PemReader(Files.newBufferedReader(file))) {
            PemObject object = reader.readPemObject();
            if (object == null) {
                throw new IOException(file + " is not a PEM file");
            }
            return object.getContent();
        }
    }

    private static void writeCertificate(Path file, X509CertificateHolder certificate) throws IOException {
        writePem(file, CERTIFICATE_LABEL, certificate.getEncoded());
    }

    private static void writePem(Path file, String label, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(label, content));
        }
        writePrivateFile(file, text.toString());
    }

    private static void writePrivateFile(Path file, String content) throws IOException {
        // Without the sync, a power loss could leave an empty key next to the certificates that it has signed.
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        try (FileChannel channel = PrivateFiles.openFile(temporaryFile, CREATE_NEW, WRITE)) {
            Channels.newOutputStream(channel).write(content.getBytes(StandardCharsets.UTF_8));
            channel.force(true);
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        PrivateFiles.syncPath(file.resolveSibling("."));
    }
}
