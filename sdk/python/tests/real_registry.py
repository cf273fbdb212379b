"""Docker's registry server on loopback, behind a proxy that counts downloads and can spoil them."""

import base64
import collections
import contextlib
import gzip
import hashlib
import http.client
import http.server
import io
import json
import socket
import subprocess
import tarfile
import threading
import time
import urllib.parse

LOGIN = ("robot", "sesame")
BASIC = base64.b64encode(":".join(LOGIN).encode()).decode()
HTPASSWD = "robot:$2b$04$nDhMRSNgrPqlTUHSwHbJZ.ulYhylNuFsgNcWOfpnX2vrniUrwbY9W\n"
OCI = "application/vnd.oci.image."


def digest(data):
    return "sha256:" + hashlib.sha256(data).hexdigest()


def layer(**files):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w") as tar:
        for name, data in files.items():
            info = tarfile.TarInfo(name)
            info.size = len(data)
            tar.addfile(info, io.BytesIO(data))
    return gzip.compress(out.getvalue(), 1, mtime=0)


class Registry(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, path):
        super().__init__(("127.0.0.1", 0), Proxy)
        self.path, self.address = path, f"127.0.0.1:{self.server_port}"
        #: The Range of each request for a blob, by its digest.
        self.asked = collections.defaultdict(list)
        #: By digest, a function for each coming request. It is given the handler, and the true answer.
        self.faults = collections.defaultdict(list)

    def handle_error(self, *_):
        """Pulls try TLS first, and tests kill gateways."""

    def ask(self, method, url, body=None, headers=None):
        with contextlib.closing(http.client.HTTPConnection(self.address)) as connection:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.connect(self.path)
            connection.request(method, url, body, headers or {})
            answer = connection.getresponse()
            return answer, answer.read()

    def push(self, repository, *layers):
        """Returns the reference."""

        def send(method, url, body=None, kind="application/octet-stream"):
            answer, text = self.ask(method, url, body, {"Authorization": f"Basic {BASIC}", "Content-Type": kind})
            assert answer.status < 300, text
            return urllib.parse.urlsplit(answer.headers["Location"])

        def blob(kind, data):
            to = send("POST", f"/v2/{repository}/blobs/uploads/")
            send("PUT", f"{to.path}?{to.query}&digest={digest(data)}", data)
            return {"mediaType": OCI + kind, "digest": digest(data), "size": len(data)}

        files = {"type": "layers", "diff_ids": [digest(gzip.decompress(data)) for data in layers]}
        config = json.dumps({"architecture": "amd64", "os": "linux", "rootfs": files}).encode()
        manifest = {
            "schemaVersion": 2,
            "mediaType": OCI + "manifest.v1+json",
            "config": blob("config.v1+json", config),
            "layers": [blob("layer.v1.tar+gzip", data) for data in layers],
        }
        send("PUT", f"/v2/{repository}/manifests/v1", json.dumps(manifest), manifest["mediaType"])
        return f"{self.address}/{repository}:v1"


class Proxy(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def handle(self):
        if self.rfile.peek(1).startswith(b"G"):
            super().handle()
        else:  # the start of TLS, which need not have the end of a line
            self.wfile.write(b"HTTP/1.0 400 Bad Request\r\n\r\n")

    def do_GET(self):
        answer, body = self.server.ask("GET", self.path, headers=dict(self.headers))
        blob = self.path.rpartition("/")[2]
        self.server.asked[blob].append(self.headers["Range"])
        faults = self.server.faults[blob]
        (faults.pop(0) if faults else Proxy.reply)(self, answer.status, answer.getheaders(), body)

    def reply(self, status, headers, body):
        self.send_response_only(status)
        for header in headers:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)


@contextlib.contextmanager
def running_registry(directory):
    (directory / "htpasswd").write_text(HTPASSWD)
    config = {
        "version": "0.1",
        "log": {"level": "error", "accesslog": {"disabled": True}},
        "storage": {"filesystem": {"rootdirectory": str(directory / "data")}},
        "http": {"net": "unix", "addr": str(directory / "socket")},
        "auth": {"htpasswd": {"realm": "test", "path": str(directory / "htpasswd")}},
    }
    (directory / "config.yml").write_text(json.dumps(config))
    with (
        Registry(str(directory / "socket")) as registry,
        subprocess.Popen(["docker-registry", "serve", directory / "config.yml"]) as server,
    ):
        threading.Thread(target=registry.serve_forever, daemon=True).start()
        try:
            while True:
                assert server.poll() is None, "the registry did not start"
                with contextlib.suppress(OSError):
                    registry.ask("GET", "/v2/")
                    break
                time.sleep(0.05)
            yield registry
        finally:
            server.kill()
            registry.shutdown()
