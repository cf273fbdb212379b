"""Just enough of S3, in memory, with faults that can be switched on."""

import contextlib
import email.utils
import hashlib
import http.server
import threading
import time
import urllib.parse

#: The bytes a second that all replies share. The second is well above the least speed that a host asks of its store.
RATES = {"slow": 2.5e6, "limited": 40e6}


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def reply(self, status, body=b"", **headers):
        self.send_response(status)
        for name, value in {"Content_Length": len(body), **headers}.items():
            self.send_header(name.replace("_", "-"), str(value))
        self.end_headers()
        for at in range(0, len(body) if self.command != "HEAD" else 0, 1 << 16):
            piece = body[at : at + (1 << 16)]
            if rate := RATES.get(self.server.fault):
                with self.server.link:
                    time.sleep(len(piece) / rate)
            self.wfile.write(piece)

    def error(self, status, code):
        self.reply(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())

    def serve(self):
        objects, url = self.server.objects, urllib.parse.urlsplit(self.path)
        name = urllib.parse.unquote(url.path).lstrip("/").partition("/")[2]
        size = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(size)
        if self.server.fault == "distant":
            time.sleep(0.15)
        if self.server.fault == "slow to write" and self.command == "PUT":
            time.sleep(self.server.put_delay)
        if len(body) < size:
            self.close_connection = True
        elif self.server.fault == "away" or (self.server.fault == "away but for HEAD" and self.command != "HEAD"):
            self.error(503, "SlowDown")
        elif self.command == "HEAD":
            self.reply(200)
        elif self.command == "PUT" and self.server.fault == "read-only":
            self.error(403, "AccessDenied")
        elif self.command == "PUT":
            if self.server.fault == "damaging":  # it ignores Content-MD5, but its ETag is that of what it has kept
                middle = len(body) // 2
                body = body[:middle] + bytes([body[middle] ^ 1]) + body[middle + 1 :]
            objects[name] = body
            self.reply(200, ETag=f'"{hashlib.md5(body).hexdigest()}"')
        elif self.command == "DELETE":
            objects.pop(name, None)
            self.reply(204)
        elif not name:
            self.listing(dict(urllib.parse.parse_qsl(url.query)))
        elif (data := objects.get(name)) is None:
            self.error(404, "NoSuchKey")
        else:
            self.get(data)

    do_GET = do_PUT = do_HEAD = do_DELETE = serve

    def listing(self, query):
        text = "".join(
            f"<Contents><Key>{name}</Key><Size>{len(data)}</Size>"
            "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            for name, data in sorted(self.server.objects.copy().items())
            if name.startswith(query.get("prefix", "")) and name > query.get("start-after", "")
        )
        self.reply(200, f"<ListBucketResult>{text}</ListBucketResult>".encode())

    def get(self, data):
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        if first >= len(data):
            return self.error(416, "InvalidRange")
        part = bytearray(data[first : last + 1])
        span = f"bytes {first}-{first + len(part) - 1}/{len(data)}"
        if self.server.fault == "short":  # a proxy has had half of the body, and passes that on as if it were all
            del part[len(part) // 2 :]
        if self.server.fault == "flipped":
            part[::1000] = bytes(b ^ 1 for b in part[::1000])
            self.server.flipped_bytes += len(part)
        self.reply(206, part, Content_Range=span, Last_Modified=email.utils.formatdate(usegmt=True), ETag='"0"')


class Endpoint(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, objects):
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects, self.fault, self.link = objects, None, threading.Lock()
        self.flipped_bytes = 0
        self.put_delay = 15  # in seconds, while it is slow to write
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def fail_for(self, seconds, fault):
        """Returns a thread that ends with the fault."""
        self.fault = fault
        cure = threading.Timer(seconds, setattr, (self, "fault", None))
        cure.start()
        return cure


def url(*endpoints):
    return f"s3://key:secret@{','.join(f'127.0.0.1:{e.server_port}' for e in endpoints)}/bucket?tls=0"
