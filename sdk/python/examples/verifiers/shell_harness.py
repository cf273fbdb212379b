"""Four rollouts of verifiers in its E2B runtime, with a harness that runs each of the model's replies as a command.

usage: shell_harness.py MODEL_URL
"""

import asyncio
import socket
import sys

import verifiers.v1 as vf
from openai import AsyncOpenAI
from verifiers.v1.clients import EvalClientConfig
from verifiers.v1.interception.server import InterceptionServer, InterceptionServerConfig
from verifiers.v1.runtimes.e2b import E2BConfig

__all__ = ["ShellHarness"]


class ShellHarness(vf.Harness[vf.HarnessConfig]):
    async def launch(self, ctx, trace, runtime, endpoint, secret, mcp_urls, data, **_):
        messages = [{"role": "user", "content": data.prompt}]
        async with AsyncOpenAI(base_url=endpoint, api_key=secret) as model:
            while True:
                reply = (await model.chat.completions.create(model=ctx.model, messages=messages)).choices[0].message
                result = await runtime.run(["bash", "-c", reply.content], {})
                if reply.content == "exit":
                    return result
                messages.append({"role": "assistant", "content": reply.content})
                messages.append({"role": "user", "content": f"exit code {result.exit_code}\n{result.stdout}"})


class Greeting(vf.Task[vf.TaskData]):
    @vf.reward
    async def greets(self, runtime: vf.Runtime) -> float:
        return float((await runtime.run(["cat", "hello.txt"], {})).stdout == "Hello, world!\n")


async def main(model_url):
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    # This harness runs here. One that runs in the sandbox needs an address that the sandbox can reach.
    tunnel = {"type": "custom", "url": f"http://127.0.0.1:{port}", "port": port}
    config = vf.AgentConfig(
        harness={"id": "shell_harness"},
        runtime=E2BConfig(image="base", allow=["example.org"], creates_per_sec=None),
        model="scripted",
        client=EvalClientConfig(base_url=model_url, api_key_var="OPENAI_API_KEY"),
    )
    task = Greeting(vf.TaskData(prompt='Write "Hello, world!" to hello.txt. Reply with commands, and last with exit.'))
    async with InterceptionServer(InterceptionServerConfig(tunnel=tunnel), requires_tunnel=True) as server:
        agent = vf.Agent(config, interception=server)
        for trace in await asyncio.gather(*(agent.run(task) for _ in range(4))):
            print("reward", trace.reward, "errors", trace.errors)


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
