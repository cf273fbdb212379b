"""E2B's SDK beside pauses and other workers."""

import os
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from e2b import Sandbox, SandboxException, SandboxState, Template
from test_e2b import fetch


@pytest.mark.parametrize("resumes", [False, True])
def test_a_request_to_a_port_ends_no_pause_that_keeps_a_sandbox_alive(labels, resumes):
    """CY-13."""
    lifecycle = {"on_timeout": "pause", "auto_resume": True} if resumes else None
    with Sandbox.create(metadata=labels, lifecycle=lifecycle) as sandbox:
        sandbox.commands.run("python3 -m http.server 8000", background=True).disconnect()
        sandbox.commands.run("until curl -s localhost:8000; do sleep 0.1; done")
        to = {"Host": sandbox.get_host(8000), "e2b-traffic-access-token": sandbox.traffic_access_token}
        assert sandbox.pause()
        got = fetch(os.environ["E2B_API_URL"], **to)[0], sandbox.get_info().state
        assert got == ((200, SandboxState.RUNNING) if resumes else (502, SandboxState.PAUSED))
        sandbox.connect()
        assert fetch(os.environ["E2B_API_URL"], **to)[0] == 200


def test_a_builds_id_means_one_build_while_a_tag_moves(labels):
    """CY-25."""
    name, done = uuid.uuid4().hex, threading.Event()
    for tag in "v1", "v2":
        Template.build(Template().from_base_image().run_cmd(f"echo {tag} >note"), f"{name}:{tag}")
    builds = {tag.tag: tag.build_id for tag in Template.get_tags(name)}

    def move(tag):
        while not done.is_set():
            Template.assign_tags(f"{name}:{tag}", "latest")

    with ThreadPoolExecutor() as pool:
        moving = [pool.submit(move, tag) for tag in builds]
        try:
            for tag in [*builds] * 30:
                with Sandbox.create(f"{name}:{builds[tag]}", metadata=labels) as sandbox:
                    assert sandbox.files.read("note") == f"{tag}\n"
                assert Template.assign_tags(f"{name}:{builds[tag]}", "z").build_id == builds[tag]
        finally:
            done.set()
    assert [one.exception() for one in moving] == [None, None]


def test_a_cut_output_is_an_error():
    """CL-3."""
    with Sandbox.create() as sandbox:
        with pytest.raises(SandboxException, match="may be cut short") as caught:
            sandbox.commands.run('exec > >(all=$(cat); sleep 1h; echo -n "$all"); echo written')
        assert type(caught.value) is SandboxException
        assert sandbox.commands.run("sleep 1h & echo begun").stdout == "begun\n"
