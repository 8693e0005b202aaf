"""What the cases about rights share: tokens with claims, new SQL files, and the sync route by hand."""

import http.client
import http.server
import ssl
import threading

from kit import port

SYNC = "/v1/device/sync"


def token(c, subject, role="phone", **claims):
    words = [word for name, value in claims.items() for word in ("--claim", f"{name}={value}")]
    return c.run("token", subject, "--role", role, "--force", *words, check=True).stdout.strip()


def apply(c, sql, check=True):
    """Gives the cluster a new file. `app.sql`, with which edges and games start, stays as it is."""
    return c.run("apply", c.file("next.sql", sql), check=check)


def write(c, *ops, seat=0):
    return c.ask(seat, "/v1/write", {"wait": "safe", "ops": list(ops)})


def insert(table, **row):
    return {"op": "insert", "variable": table, "row": row}


def update(table, key, **columns):
    return {"op": "update", "variable": table, "key": [key], "set": columns}


def delete(table, *key):
    return {"op": "delete", "variable": table, "key": list(key)}


def add(tally, key, amount=1):
    return {"op": "add", "variable": tally, "key": [key], "amount": amount}


def count(c, tally, key, seat=0):
    return sum(it["count"] for it in c.ask(seat, "/v1/read", {"relation": tally, "key": [key]})["rows"])


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def take_varint(data, at=0):
    """The number, and where it ends."""
    end = next(it for it in range(at, len(data)) if data[it] < 128) + 1
    return sum((byte & 127) << 7 * n for n, byte in enumerate(data[at:end])), end


def field(number, value):
    """One field of a message of `device.proto`: an integer, or bytes."""
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


def fields(data):
    """A message's fields by number. Of one that repeats, the first."""
    found, at = {}, 0
    while at < len(data):
        tag, at = take_varint(data, at)
        if tag & 7 == 0:
            value, at = take_varint(data, at)
        else:
            size, at = take_varint(data, at) if tag & 7 == 2 else ({1: 8, 5: 4}[tag & 7], at)
            value, at = data[at : at + size], at + size
        found.setdefault(tag >> 3, value)
    return found


def post(c, bearer, body, seat=0):
    """The status and the body of the answer to one request of a sync."""
    link = http.client.HTTPSConnection("127.0.0.1", c.ports[seat], context=c.tls, timeout=20)
    link.request("POST", SYNC, body, {"Authorization": f"Bearer {bearer}"})
    reply = link.getresponse()
    answer = reply.status, reply.read()
    link.close()
    return answer


def reply_of(body):
    """The fields of a `SyncReply`."""
    size, at = take_varint(body, 1)
    return fields(body[at : at + size])


class Tap:
    """A proxy in front of one edge, under its certificate, that keeps each request of a sync and each reply."""

    def __init__(self, c, seat=0):
        self.requests, self.replies = requests, replies = [], []

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                link = http.client.HTTPSConnection("127.0.0.1", c.ports[seat], context=c.tls, timeout=20)
                link.request(self.command, self.path, body or None, dict(self.headers))
                reply = link.getresponse()
                data = reply.read()
                link.close()
                if self.path == SYNC:
                    requests.append(body), replies.append(data)
                self.send_response_only(reply.status)
                for name, value in reply.getheaders():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(data)

            do_GET = do_POST

        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(c.keys / f"edges/{seat}/cert.pem", c.keys / f"edges/{seat}/key.pem")
        server = http.server.ThreadingHTTPServer(("127.0.0.1", port()), Handler)
        server.socket, server.handle_error = tls.wrap_socket(server.socket, server_side=True), lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"https://127.0.0.1:{server.server_port}"

    def has_sent(self, text):
        return any(text.encode() in it for it in self.replies)


def folder_has(c, name, text):
    return any(text.encode() in it.read_bytes() for it in (c.dir / name).rglob("*") if it.is_file())


def status_at(c, seat, path, body=None, bearer=None):
    """The status of one edge's answer, or None if it does not listen."""
    try:
        return c.http(path, body, bearer, c.urls[seat])[0]
    except OSError:
        return None
