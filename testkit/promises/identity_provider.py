"""An OpenID Connect provider on loopback that publishes keys and signs tokens. It needs the program openssl."""

import base64
import json
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

CLIENT_ID = "orthant"
RSA_EXPONENT = b"\x01\x00\x01"


def encode_base64(content: bytes) -> str:
    return base64.urlsafe_b64encode(content).rstrip(b"=").decode()


class IdentityProvider:
    def __init__(self, directory: Path, port: int) -> None:
        self.directory = directory
        self.issuer = f"http://127.0.0.1:{port}"
        self.published_keys: dict[str, dict[str, str]] = {}
        provider = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                content = json.dumps(provider.get_document(self.path)).encode()
                self.send_response(200)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

            def log_message(self, *_: object) -> None:
                """Requests are not logged."""

        self.server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def stop_server(self) -> None:
        self.server.shutdown()
        self.server.server_close()

    def get_document(self, path: str) -> object:
        if path == "/keys":
            return {"keys": list(self.published_keys.values())}
        paths = {"jwks_uri": "/keys", "authorization_endpoint": "/authorize", "token_endpoint": "/token"}
        return {"issuer": self.issuer} | {name: self.issuer + each for name, each in paths.items()}

    def create_key(self, key_id: str, is_published: bool = True) -> None:
        file = self.directory / f"{key_id}.pem"
        subprocess.run(["openssl", "genrsa", "-out", file, "2048"], check=True, capture_output=True)
        output = subprocess.check_output(["openssl", "rsa", "-in", file, "-noout", "-modulus"], text=True)
        if is_published:
            numbers = {"n": encode_base64(bytes.fromhex(output.partition("=")[2])), "e": encode_base64(RSA_EXPONENT)}
            self.published_keys[key_id] = {"kty": "RSA", "kid": key_id, "use": "sig", "alg": "RS256"} | numbers

    def sign_token(self, key_id: str, signing_key_id: str | None = None, **claims: object) -> str:
        now = int(time.time())
        claims = {"iss": self.issuer, "aud": CLIENT_ID, "sub": "analyst", "iat": now - 3600, "exp": now + 7200} | claims
        parts = {"alg": "RS256", "typ": "JWT", "kid": key_id}, claims
        text = ".".join(encode_base64(json.dumps(part).encode()) for part in parts)
        command = ["openssl", "dgst", "-sha256", "-sign", str(self.directory / f"{signing_key_id or key_id}.pem")]
        return f"{text}.{encode_base64(subprocess.check_output(command, input=text.encode()))}"
