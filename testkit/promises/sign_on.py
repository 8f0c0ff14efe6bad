"""Tokens of the identity provider that no node may accept, and the provider's changes of keys."""

import random
import time
from functools import partial

from identity_provider import CLIENT_ID, IdentityProvider
from transport import send_request, send_until_success, wait_until
from writers import Session

KEY_ID = "first"
# docs/groups.md gives a minute. The rest is for the requests of the check.
KEY_REMOVAL_TIMEOUT_SECONDS = 70


class SignOnClient:
    def __init__(self, session: Session, provider: IdentityProvider) -> None:
        self.session = session
        self.provider = provider
        provider.create_key(KEY_ID)
        provider.create_key("unpublished", is_published=False)
        send_until_success(session.urls[0], "/v1/admin/sign-on", {"issuer": provider.issuer, "client_id": CLIENT_ID})
        send_until_success(
            session.urls[0], "/v1/admin/groups", {"name": "all", "roles": ["count"], "provider_groups": ["all"]}
        )
        sign_token = partial(provider.sign_token, KEY_ID, groups=["all"])
        self.invalid_tokens = {
            "expired": (sign_token(exp=int(time.time()) - 600), 401),
            "another audience": (sign_token(aud="other"), 401),
            "another issuer": (sign_token(iss=provider.issuer + "/other"), 401),
            "another signature": (sign_token("unpublished"), 401),
            "no group": (provider.sign_token(KEY_ID, groups=["unknown"]), 403),
        }

    def get_status(self, url: str, token: str) -> int:
        return send_request(url, "/v1/count", {"expression": "open/large"}, token=token).status

    def use_invalid_token(self) -> None:
        name, (token, status) = random.choice(list(self.invalid_tokens.items()))
        response = send_request(random.choice(self.session.urls), "/v1/count", {"expression": "ALL"}, token=token)
        if self.session.history.record_response("invalid token", response, (status,)) or response.status == status:
            self.session.history.record_comparison("invalid token", name, response, response.status, status)

    def check_key_rotation(self) -> None:
        def wait_for_status(status: int, timeout_seconds: float) -> None:
            def has_status() -> bool:
                return all(self.get_status(url, token) == status for url in self.session.urls)

            wait_until(has_status, timeout_seconds, f"status {status} for a token of the second key")

        self.provider.create_key("second")
        token = self.provider.sign_token("second", groups=["all"])
        wait_for_status(200, 30)
        del self.provider.published_keys["second"]
        wait_for_status(401, KEY_REMOVAL_TIMEOUT_SECONDS)
        self.session.history.record_coverage("key rotation")
