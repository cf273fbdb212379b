"""What a build through a gateway makes of a registry."""

import contextlib
import http.server
import threading

from .rig import expect, outcome


@contextlib.contextmanager
def registry(status):
    """Yields the address of one that answers every manifest with status[0], and the paths that it is asked for."""
    asked = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            self.send_response(200 if self.path == "/v2/" else status[0])
            self.send_header("Content-Length", "0")
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"127.0.0.1:{server.server_port}", asked
        server.shutdown()


def test_a_gateway_pulls_only_where_it_may_and_calls_no_rate_limit_not_found(cluster):
    def build(address):
        return outcome(yard.build_image, "it", dockerfile=f"FROM {address}/task").partition(":")[0]

    status = [404]
    with registry(status) as (allowed, _), registry(status) as (other, asked):
        yard = cluster.start("--allow-registry", allowed, patience=0.01)
        expect("of one that is not allowed", (build(other), asked), ("Invalid", []))
        expect("of a missing image", build(allowed), "NotFound")
        status[0] = 429
        expect("at a rate limit", build(allowed), "Unavailable")
