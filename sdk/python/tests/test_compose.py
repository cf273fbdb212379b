"""Compose files are read as Docker Compose reads them."""

import asyncio
from dataclasses import replace

import pytest

from forkyard import _compose
from forkyard._container import Container, Trial, Unsupported


def environment(directory, text, **variables):
    compose = _compose.load(f"services:\n  main:\n    environment: {text}")
    return _compose.apply(compose, directory, variables, Container()).env


def test_only_true_and_false_are_booleans_and_no_number_has_a_colon(tmp_path):
    text = "{A: no, B: on, C: 12:30, D: True, E: 7, F: 2001-01-01}"
    assert list(environment(tmp_path, text).values()) == ["no", "on", "12:30", "true", "7", "2001-01-01"]


def test_no_is_still_false_where_compose_wants_a_boolean(tmp_path):
    compose = _compose.load("services: {main: {privileged: no, healthcheck: {disable: off, test: check}}}")
    assert _compose.apply(compose, tmp_path, {}, Container()).healthcheck.script == "check"


def test_the_env_file_beside_it_is_read_or_refused(tmp_path):
    (tmp_path / ".env").write_text("# a comment\nV=from file\nexport W='quoted'\n\nX=overridden\n")
    text = """{V: "${V:-default}", W: $W, X: $X}"""
    assert environment(tmp_path, text, X="own") == {"V": "from file", "W": "quoted", "X": "own"}
    (tmp_path / ".env").write_text("\ufeffV=$HOME\n")
    assert environment(tmp_path, "{A: 1}") == {"A": "1"}
    with pytest.raises(Unsupported, match="env"):
        environment(tmp_path, text)


def test_a_tasks_file_is_laid_over_harbors(tmp_path):
    def applied(service, **variables):
        return _compose.apply(_compose.load(f"services: {{main: {service}}}"), tmp_path, variables, base)

    base = Container(dockerfile=tmp_path / "Dockerfile", context=tmp_path, cpus=1, memory_mb=512)
    assert applied("{image: other}").image == "other"
    base.dockerfile.touch()
    assert applied("{image: other}") == base  # it only names what is built
    assert applied("{image: other, pull_policy: always}").image == "other"
    for policy in "never", "missing", "if_not_present":
        assert applied(f"{{image: other, pull_policy: {policy}}}") == base
    assert applied("{mem_limit: 1g, cpus: 2}") == replace(base, cpus=2, memory_mb=1024)
    assert applied("{build: {args: [SET, UNSET]}}", SET="mint").args == {"SET": "mint"}


def test_a_memory_limit_of_minus_one_is_none(tmp_path):
    compose = _compose.load("services: {main: {mem_limit: -1}}")
    assert _compose.apply(compose, tmp_path, {}, Container(memory_mb=512)).memory_mb == 512


def test_a_limit_on_processes_is_refused(tmp_path):
    compose = _compose.load("services: {main: {deploy: {resources: {limits: {memory: 1g, pids: 10}}}}}")
    with pytest.raises(Unsupported, match="pids"):
        _compose.apply(compose, tmp_path, {}, Container())


async def test_an_entrypoint_is_not_killed_for_its_log(labels):
    script = "head -c 300M /dev/zero; touch /logged; sleep infinity"
    trial = Trial(Container(image="base", entrypoint=["sh", "-c", script]), labels)
    try:
        await trial.start("task", labels["test"])
        while await trial.box.commands() and "logged" not in [entry.name for entry in await trial.box.listdir("/")]:
            await asyncio.sleep(0.1)
        assert await trial.box.commands()
    finally:
        await trial.stop()
