package io.orthant.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.orthant.client.OrthantException;
import io.orthant.client.api.SignOnSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProviderTokenVerifierTest {
    private static final String ISSUER = "https://login.example.com";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # header type | aud             | client claim | its value | --audience | accepted
                          | orthant         |              |           |            | true
            JWT           | orthant         | azp          | orthant   |            | true
            JWT           | orthant project | azp          | orthant   | api        | true
            at+jwt        | api             | client_id    | job       | api        | true
            JWT           | api account     | azp          | job       | api        | true
            JWT           | orthant account | azp          | wiki      |            | false
            JWT           | orthant         | azp          | wiki      | api        | false
            JWT           | wiki orthant    |              |           |            | false
            JWT           | orthant         | appid        | wiki      |            | false
            JWT           | orthant         | cid          | wiki      |            | false
            at+jwt        | orthant         | client_id    | wiki      |            | false
            at+jwt        | orthant         |              |           | api        | false
            """)
    void acceptsOnlyItsOwnIdTokensAndAccessTokensForItsAudience(
            String type, String audiences, String clientClaim, String clientId, String audience, boolean isAccepted)
            throws Exception {
        ECKey key = new ECKeyGenerator(Curve.P_256).generate();
        ProviderTokenVerifier verifier = new ProviderTokenVerifier(
                new SignOnSettings(ISSUER, "orthant", audience, "openid", "groups", "email"),
                new JWKSet(key).toString(),
                new GroupTable(Map.of()));
        JWTClaimsSet.Builder claims = new JWTClaimsSet.Builder()
                .issuer(ISSUER)
                .subject("ana")
                .claim("exp", 4_000_000_000L)
                .audience(List.of(audiences.split(" ", -1)));
        String token = signToken(key, type, clientClaim == null ? claims : claims.claim(clientClaim, clientId));

        if (isAccepted) {
            assertThat(verifier.verifyToken(token).principal().name()).isEqualTo("oidc:ana");
        } else {
            assertThatThrownBy(() -> verifier.verifyToken(token))
                    .isInstanceOf(OrthantException.class)
                    .hasMessageContaining("token is refused");
        }
    }

    private static String signToken(ECKey key, String type, JWTClaimsSet.Builder claims) throws JOSEException {
        JWSHeader header = new JWSHeader.Builder(JWSAlgorithm.ES256)
                .type(type == null ? null : new JOSEObjectType(type))
                .build();
        SignedJWT jwt = new SignedJWT(header, claims.build());
        jwt.sign(new ECDSASigner(key));
        return jwt.serialize();
    }
}
