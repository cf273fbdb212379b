"""Compose files are read as Docker Compose reads them."""

import asyncio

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
