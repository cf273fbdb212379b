"""Four clients, each on one connection, check every answer. `load.py await` waits until each has had some more, or has failed."""

import http.client
import json
import os
import random
import sys
import threading
import time
import traceback
from pathlib import Path

CLIENTS = "abcd"
FAILED = Path("/tmp/failed")


def visit(client):
    web = http.client.HTTPConnection("web", 8000)
    web.connect()
    web.auto_open, n, last, connections = False, 0, "-1", None
    while True:
        n, page = n + 1, os.urandom(8).hex() * random.choice([1, 1, 1, 100, 20000])
        web.request("POST", f"/{client}", page)
        got = json.load(web.getresponse())
        connections = connections or got["connections"]
        want = {"in_db": f"{n} {page}", "in_cache": str(n), "last_page": last, "connections": connections}
        assert got == want, f"{got!s:.300} is not {want!s:.300}"
        last = page
        with open(f"/tmp/{client}", "a") as tally:
            tally.write(".")
        time.sleep(0.005)


def answers():
    return [os.path.getsize(f"/tmp/{client}") if os.path.exists(f"/tmp/{client}") else 0 for client in CLIENTS]


if sys.argv[1:] == ["await"]:
    before = answers()
    while not FAILED.exists() and any(now < then + 3 for now, then in zip(answers(), before)):
        time.sleep(0.01)
    sys.exit(FAILED.read_text() if FAILED.exists() else 0)
threading.excepthook = lambda failure: FAILED.write_text("".join(traceback.format_exception(failure.exc_value)))
for name in CLIENTS:
    threading.Thread(target=visit, args=[name]).start()
