"""Other projects' frameworks, unmodified, against the running cluster. `make test-frameworks` installs them."""

import http.server
import json
import os
import re
import subprocess
import sys
import threading
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[4]

os.environ.update(
    PATH=os.pathsep.join([str(Path(sys.executable).parent), str(ROOT / "bin"), os.environ["PATH"]]),
    HARBOR_TELEMETRY="off",
    LITELLM_LOCAL_MODEL_COST_MAP="True",
    OPENAI_API_KEY="scripted",
)


@pytest.fixture
def model():
    """Returns a function that serves a script as an OpenAI model, and gives its URL. A script maps turns to replies."""
    servers = []

    def serve(script):
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                messages = request["messages"]
                reply = {"role": "assistant", "content": script(sum(m["role"] == "assistant" for m in messages))}
                if isinstance(reply["content"], dict):  # the arguments of a call to the tool `bash`
                    call = {"name": "bash", "arguments": json.dumps(reply["content"])}
                    calls = [{"index": 0, "id": "1", "type": "function", "function": call}]
                    reply |= {"content": None, "tool_calls": calls}
                answer = {
                    **{"id": "scripted", "object": "chat.completion", "created": 0, "model": "scripted"},
                    "usage": {"prompt_tokens": 1, "completion_tokens": 1, "total_tokens": 2},
                    "choices": [{"index": 0, "finish_reason": "stop", "message": reply}],
                }
                kind, body = "application/json", json.dumps(answer)
                if request.get("stream"):
                    choice = {"index": 0, "finish_reason": "stop", "delta": reply}
                    chunk = answer | {"object": "chat.completion.chunk", "choices": [choice]}
                    kind, body = "text/event-stream", f"data: {json.dumps(chunk)}\n\ndata: [DONE]\n\n"
                self.send_response(200)
                self.send_header("Content-Type", kind)
                self.end_headers()
                self.wfile.write(body.encode())

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 64

        servers.append(Server(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, daemon=True).start()
        return f"http://127.0.0.1:{servers[-1].server_port}/v1"

    yield serve
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.fixture
def run_page(tmp_path):
    """Returns a function that runs the `sh` blocks of a page in docs/ as they are written, and gives their output."""
    (tmp_path / "sdk").symlink_to(ROOT / "sdk")

    def run(name, **env):
        blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "docs" / name).read_text(), re.DOTALL)
        assert blocks
        done = subprocess.run(
            ["bash", "-ec", "".join(blocks)], cwd=tmp_path, env=os.environ | env, text=True, capture_output=True
        )
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    return run
