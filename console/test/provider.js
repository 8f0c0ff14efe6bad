// A certified OpenID Connect provider on 127.0.0.1, as a child process. Its argument has the port, the redirect URI and the private keys.

import Provider from "oidc-provider";

const { port, redirectUri, keys } = JSON.parse(process.argv[2]);
const GROUPS_BY_LOGIN = { ana: ["Everyone", "Sports Analysts"], brief: ["Sports Analysts"], guest: ["Everyone"] };
const BRIEF_SECONDS = 4;

const provider = new Provider(`http://127.0.0.1:${port}`, {
  jwks: { keys },
  cookies: { keys: ["test"] },
  clients: [
    { client_id: "console", token_endpoint_auth_method: "none", redirect_uris: [redirectUri] },
    { client_id: "job", client_secret: "secret", grant_types: ["client_credentials"], response_types: [] },
  ],
  claims: { email: ["email"], groups: ["groups"] },
  conformIdTokenClaims: false,
  findAccount: (_, login) => ({
    accountId: login,
    claims: () => ({ sub: login, email: `${login}@example.com`, groups: GROUPS_BY_LOGIN[login] }),
  }),
  extraTokenClaims: () => ({ groups: GROUPS_BY_LOGIN.ana }),
  ttl: {
    IdToken: (context) => (context.oidc.account.accountId === "brief" ? BRIEF_SECONDS : 600),
    ClientCredentials: (context) => Number(context.get("lifetime")),
  },
  features: {
    clientCredentials: { enabled: true },
    resourceIndicators: { getResourceServerInfo: (_, audience) => ({ scope: "", audience, accessTokenFormat: "jwt" }) },
  },
});

// The provider's own pages would load a font from the internet.
provider.use(async (context, next) => {
  await next();
  context.set("content-security-policy", "default-src 'none'");
});
provider.listen(port, "127.0.0.1", () => process.send("listening"));
process.on("disconnect", () => process.exit());
