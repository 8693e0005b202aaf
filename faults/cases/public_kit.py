"""What the cases about outside issuers share: a login service with RSA keys, on loopback. Needs openssl."""

import base64
import http.server
import json
import os
import subprocess
import threading
import time

from kit import port

READABLE = "CREATE TABLE t (id BIGINT PRIMARY KEY); GRANT ALL ON t TO operator; GRANT SELECT ON t TO phone;"
ISS = "https://login.example/"


def encode(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class RsaKey:
    def __init__(self, folder, kid):
        self.kid, self.path = kid, folder.dir / f"{os.urandom(8).hex()}.pem"
        subprocess.run(["openssl", "genrsa", "-out", self.path, "2048"], check=True, capture_output=True)
        self.modulus = bytes.fromhex(
            subprocess.check_output(["openssl", "rsa", "-in", self.path, "-noout", "-modulus"], text=True).split("=")[1]
        )

    def jwk(self, prefix=b""):
        return dict(kty="RSA", use="sig", alg="RS256", kid=self.kid, n=encode(prefix + self.modulus), e="AQAB")

    def token(self):
        parts = dict(alg="RS256", kid=self.kid), dict(iss=ISS, aud="game", sub="ann", exp=int(time.time()) + 3600)
        text = ".".join(encode(json.dumps(it).encode()) for it in parts)
        return f"{text}.{encode(subprocess.check_output(['openssl', 'dgst', '-sha256', '-sign', self.path], input=text.encode()))}"


class Issuer(http.server.ThreadingHTTPServer):
    """Serves `keys` as a JWK set, and counts its `fetches`."""

    def __init__(self, *keys):
        self.keys, self.fetches = keys, 0
        super().__init__(("127.0.0.1", port()), self.Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def add_to(self, cluster, check=True):
        return cluster.run(
            "auth",
            "add",
            "--jwks-uri",
            f"http://127.0.0.1:{self.server_port}/",
            "--issuer",
            ISS,
            "--audience",
            "game",
            "--role",
            "phone",
            check=check,
        )

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.dumps({"keys": self.server.keys}).encode()
            self.server.fetches += 1
            self.wfile.write(b"HTTP/1.0 200 OK\r\ncontent-length: %d\r\n\r\n%s" % (len(body), body))


def read_with(cluster, token):
    return cluster.http("/v1/read", {"relation": "t"}, token)
