"""An Inspect task whose scripted model reads a file that the Dockerfile has made."""

from inspect_ai import Task, task
from inspect_ai.dataset import Sample
from inspect_ai.model import ModelOutput, ModelUsage, get_model
from inspect_ai.scorer import includes
from inspect_ai.solver import generate, use_tools
from inspect_ai.tool import bash


def answer(messages, *_):
    if messages[-1].role == "tool":
        output = ModelOutput.from_content("scripted", messages[-1].text)
    else:
        output = ModelOutput.for_tool_call("scripted", "bash", {"command": messages[-1].text})
    output.usage = ModelUsage()
    return output


@task
def stamp(command="cat /app/stamp"):
    return Task(
        [Sample(command, target="built") for _ in range(4)],
        solver=[use_tools(bash()), generate()],
        scorer=includes(),
        model=get_model("mockllm/scripted", custom_outputs=answer),
    )
