"""An agent that runs inside its sandbox is forked, and then preempted, while its model is halfway through an answer.

The model is scripted, and served from here. Give this machine's address, and two ports: the GPU job comes back at the
second. If the cluster is on this machine too, start it with `--allow ADDRESS:8000,ADDRESS:8001`.

python agent_inside.py ADDRESS 8000 8001
"""

import json
import queue
import subprocess
import sys
import tempfile
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from forkyard import Client, Sandbox, Service

KEY = "Bearer the-trainers-own"
AGENT = """
import openai
model = openai.OpenAI(base_url="http://model/v1", api_key="none", max_retries=0)
stream = model.chat.completions.create(model="policy", messages=[{"role": "user", "content": "Hi"}], stream=True)
print("".join(chunk.choices[0].delta.content for chunk in stream))
"""


def serve_model(address: str, port: int, *, preempted: bool) -> queue.Queue[tuple[str, str]]:
    """Starts a server that streams as OpenAI's does. Returns the sandbox and the id of each request that it gets."""
    seen: queue.Queue[tuple[str, str]] = queue.Queue()

    class Model(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            sandbox, request = self.headers["Forkyard-Sandbox-Id"], self.headers["Forkyard-Request-Id"]
            self.send_response_only(200 if self.headers["Authorization"] == KEY else 401)
            self.send_header("Content-Type", "text/event-stream")
            self.send_header("Transfer-Encoding", "chunked")
            self.end_headers()
            self.say("Half of " if preempted else "A sample for ")
            seen.put((sandbox, request))
            if preempted:
                threading.Event().wait()
            self.say(sandbox)
            self.send_chunk("data: [DONE]\n\n")
            self.send_chunk("")

        def say(self, text: str) -> None:
            self.send_chunk(f"data: {json.dumps({'choices': [{'delta': {'content': text}}]})}\n\n")

        def send_chunk(self, text: str) -> None:
            self.wfile.write(f"{len(text):x}\r\n{text}\r\n".encode())

    threading.Thread(target=ThreadingHTTPServer((address, port), Model).serve_forever, daemon=True).start()
    return seen


def install(box: Sandbox, package: str) -> None:
    """Fetches a package here, so that the sandbox needs no network."""
    python = box.exec("python3 -V").stdout.split()[1]
    with tempfile.TemporaryDirectory() as folder:
        flags = ["--target", folder, "--python-version", python, "--only-binary=:all:", "--no-compile", "--quiet"]
        subprocess.run([sys.executable, "-m", "pip", "install", *flags, package], check=True)
        box.upload(folder, "/packages")


def main(address: str, old_port: int, new_port: int) -> None:
    before = serve_model(address, old_port, preempted=True)
    services = {"model": Service(f"http://{address}:{old_port}", headers={"Authorization": KEY})}
    with Client() as yard, yard.create("base", services=services, env={"PYTHONPATH": "/packages"}) as box:
        install(box, "openai")
        agent = box.start(["python3", "-c", AGENT])
        before.get()
        with box.snapshot() as asking, asking.fork(4, services=services) as rollouts:
            asked = {before.get() for _ in rollouts}
            print(f"4 forks of one call have made {len({request for _, request in asked})} requests")

            ids = [rollout.id for rollout in rollouts]
            yard.pause(ids, hold=True)
            after = serve_model(address, new_port, preempted=False)
            yard.resume(ids, services={"model": f"http://{address}:{new_port}"})
            print(f"{len(asked & {after.get() for _ in rollouts})} have come again under the same ids")

            said = [rollout.command(agent.id).wait().stdout == f"A sample for {rollout.id}\n" for rollout in rollouts]
            print(f"{sum(said)} agents have each got one whole answer of their own")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
