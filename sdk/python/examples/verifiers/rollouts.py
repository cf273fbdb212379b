"""Four rollouts of verifiers' own bash harness, forked from one prepared sandbox.

usage: rollouts.py MODEL_URL ADDRESS:PORT

The second is where sandboxes can reach this process, as the harness calls the model through it.
"""

import asyncio
import sys

import verifiers.v1 as vf
from verifiers.v1.clients import EvalClientConfig
from verifiers.v1.interception.server import InterceptionServer, InterceptionServerConfig

from forkyard.verifiers import ForkyardConfig

HARNESS = {"id": "bash"}


class Greeting(vf.Task[vf.TaskData]):
    @vf.reward
    async def greets(self, runtime: vf.Runtime) -> float:
        return float(await runtime.read("hello.txt") == b"Hello, world!\n")


TASK = Greeting(vf.TaskData(prompt='Finish the line in hello.txt with "world!".'))


def agent_config(model_url: str, **more: object) -> vf.AgentConfig:
    # The setup and the harness's installation run once. The rollouts then reach nothing but this process.
    runtime = ForkyardConfig(image="base", setup="printf 'Hello, ' >hello.txt", harness=HARNESS, allow=[])
    client = EvalClientConfig(base_url=model_url, api_key_var="OPENAI_API_KEY")
    return vf.AgentConfig(harness=HARNESS, runtime=runtime, model="scripted", client=client, **more)


def server_at(address: str) -> InterceptionServer:
    tunnel = {"type": "custom", "url": f"http://{address}", "port": int(address.rpartition(":")[2])}
    return InterceptionServer(InterceptionServerConfig(tunnel=tunnel), requires_tunnel=True)


async def main(model_url: str, address: str) -> None:
    async with server_at(address) as server:
        agent = vf.Agent(agent_config(model_url), interception=server)
        for trace in await asyncio.gather(*(agent.run(TASK) for _ in range(4))):
            print("reward", trace.reward, "errors", trace.errors)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
