package io.orthant.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Configures an {@link OrthantClient}. Only {@link #urls} is required. */
public final class ClientBuilder {
    private List<URI> urls = List.of();
    private @Nullable String token;
    private @Nullable SSLContext sslContext;
    private Duration queryTimeout = Duration.ofSeconds(5);
    private Duration writeTimeout = Duration.ofSeconds(30);
    private boolean isHedging = true;
    private boolean isDiscovering = true;
    private boolean isRetrying = true;

    ClientBuilder() {}

    /** Sets the nodes that requests are spread over, such as {@code http://127.0.0.1:7700}. */
    public ClientBuilder urls(String... nodeUrls) {
        return urls(List.of(nodeUrls));
    }

    public ClientBuilder urls(Collection<String> nodeUrls) {
        urls = nodeUrls.stream().map(ClientBuilder::parseUrl).distinct().toList();
        return this;
    }

    /** Sets the API token; null sends none. */
    public ClientBuilder token(@Nullable String apiToken) {
        // The HTTP library would reject the header with a message that contains the token.
        if (apiToken != null && !apiToken.chars().allMatch(character -> character > ' ' && character < 0x7F)) {
            throw new IllegalArgumentException("token must consist of printable ASCII characters without spaces");
        }
        token = apiToken;
        return this;
    }

    /** Trusts only the certificate authorities in a PEM file. The default is the JDK's trust store. */
    public ClientBuilder trustedCertificates(Path pemFile) {
        try (InputStream input = Files.newInputStream(pemFile)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
            if (store.size() == 0) {
                throw new IllegalArgumentException(pemFile + " contains no certificate");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return sslContext(context);
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot read certificates from " + pemFile + ": " + e, e);
        }
    }

    public ClientBuilder sslContext(SSLContext context) {
        sslContext = context;
        return this;
    }

    /** Sets the default time limit of a query, including hedges and retries: 5 s. */
    public ClientBuilder queryTimeout(Duration timeout) {
        queryTimeout = requirePositive("queryTimeout", timeout);
        return this;
    }

    /** Sets how long a write is retried: 30 s, which outlasts a leader election and a node restart. */
    public ClientBuilder writeTimeout(Duration timeout) {
        writeTimeout = requirePositive("writeTimeout", timeout);
        return this;
    }

    /** Sets whether a late query or update is also sent to a second node. On by default. */
    public ClientBuilder hedging(boolean isEnabled) {
        isHedging = isEnabled;
        return this;
    }

    /** Sets whether the client learns the other nodes and uses them too. On by default; turn it off behind a proxy. */
    public ClientBuilder discovery(boolean isEnabled) {
        isDiscovering = isEnabled;
        return this;
    }

    /** Sets whether a failed attempt is repeated. On by default. Without hedging too, each call is one HTTP request. */
    public ClientBuilder retries(boolean isEnabled) {
        isRetrying = isEnabled;
        return this;
    }

    /** Creates the client without waiting for a connection. */
    public OrthantClient build() {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("urls must name at least one node");
        }
        return new OrthantClient(new ClientOptions(
                urls, token, sslContext, queryTimeout, writeTimeout, isHedging, isDiscovering, isRetrying));
    }

    static URI parseUrl(String url) {
        try {
            URI parsed = new URI(url.strip().replaceFirst("/+$", ""));
            boolean isHttp = "http".equals(parsed.getScheme()) || "https".equals(parsed.getScheme());
            if (isHttp
                    && parsed.getHost() != null
                    && parsed.getQuery() == null
                    && parsed.getUserInfo() == null
                    && parsed.getPort() <= 0xFFFF) {
                return parsed;
            }
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("invalid url '" + url + "': " + e.getReason(), e);
        }
        throw new IllegalArgumentException("invalid url '" + url + "': expected http://HOST:PORT or https://HOST:PORT");
    }

    private static Duration requirePositive(String name, Duration timeout) {
        if (timeout.toMillis() < 1) {
            throw new IllegalArgumentException(name + " must be at least 1 ms, but is " + timeout);
        }
        return timeout;
    }
}
