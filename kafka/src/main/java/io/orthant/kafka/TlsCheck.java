package io.orthant.kafka;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Properties;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.utils.Utils;

/** Finds a listener that expects TLS. Kafka's client would read its alert as the size of a response, and allocate 352 MB. */
final class TlsCheck {
    /** An ApiVersions request of version 0, which a broker answers before any authentication. */
    private static final byte[] REQUEST = HexFormat.of().parseHex("0000000a" + "0012" + "0000" + "00000000" + "ffff");

    /** The record type of an alert, and the major version of all TLS releases. */
    private static final byte[] ALERT_PREFIX = {0x15, 0x03};

    private static final int TIMEOUT_MILLIS = 1000;

    private TlsCheck() {}

    /** Throws {@link IllegalArgumentException} if {@code properties} have no TLS, and the first server that answers expects it. */
    static void checkProtocol(String bootstrapServers, Properties properties) {
        String protocol = properties.getProperty(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, "PLAINTEXT");
        if (protocol.strip().toUpperCase(Locale.ROOT).endsWith("SSL")) {
            return;
        }
        for (String server : bootstrapServers.strip().split("\\s*,\\s*", -1)) {
            byte[] prefix = readReplyPrefix(server);
            if (Arrays.equals(prefix, ALERT_PREFIX)) {
                throw new IllegalArgumentException("the Kafka broker " + server
                        + " expects TLS; set security.protocol to SSL or SASL_SSL in --consumer-config");
            }
            if (prefix.length > 0) {
                return;
            }
        }
    }

    /** Returns no bytes for a malformed or silent address, which Kafka's client reports. */
    private static byte[] readReplyPrefix(String server) {
        try (Socket socket = new Socket()) {
            String host = Utils.getHost(server);
            Integer port = Utils.getPort(server);
            if (host == null || port == null) {
                return new byte[0];
            }
            socket.connect(new InetSocketAddress(host, port), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.getOutputStream().write(REQUEST);
            return socket.getInputStream().readNBytes(ALERT_PREFIX.length);
        } catch (IOException | IllegalArgumentException _) {
            return new byte[0];
        }
    }
}
