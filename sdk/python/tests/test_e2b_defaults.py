"""What a gateway refuses to E2B's clients, and what its operator can forbid."""

import time

import e2b
import pytest
from e2b import Sandbox, Template

from forkyard import Client, Invalid


@pytest.mark.parametrize(
    ("template", "metadata", "ours"),
    [
        ("harbor-" + "2" * 32, {"harbor.context_id": "trial"}, "forkyard.harbor:ForkyardEnvironment"),
        ("harbor-" + "2" * 32 + ":cpu2", {"environment_name": "a", "session_id": "b"}, "ForkyardEnvironment"),
        ("inspect-" + "2" * 12, {"created_by": "inspect-ai"}, "--sandbox forkyard"),
    ],
)
def test_a_framework_is_sent_to_our_provider(template, metadata, ours):
    with pytest.raises(e2b.BuildException, match=ours):
        Template.build(Template().from_base_image(), template)
    for options in {"metadata": metadata}, {"template": template}:
        with pytest.raises(e2b.SandboxException, match=ours):
            Sandbox.create(**options)


@pytest.mark.parametrize("begun", [False, True])
def test_a_hold_ends_a_rollout_of_verifiers(begun):
    """Its own time limits would run on."""
    with Sandbox.create(metadata={"runtime": "verifiers"}) as theirs, Client() as yard:
        command = theirs.commands.run("sleep 99", background=True, timeout=30) if begun else None
        yard.pause([theirs.sandbox_id], hold=True)
        with pytest.raises(e2b.SandboxException, match="was interrupted.*paused for over a second") as caught:
            command.wait() if command else theirs.commands.run("true", timeout=30)
        assert not isinstance(caught.value, e2b.TimeoutException | e2b.CommandExitException)
        assert theirs.sandbox_id not in [box.id for box in yard.sandboxes()]  # so no scorer can read it


def test_others_wait_out_a_hold():
    with Sandbox.create() as theirs, Client() as yard:
        command = theirs.commands.run("until [ -e /go ]; do sleep 0.1; done; echo on", background=True, timeout=0)
        yard.pause([theirs.sandbox_id], hold=True)
        time.sleep(2.5)
        yard.resume([theirs.sandbox_id])
        theirs.files.write("/go", "")
        assert command.wait().stdout == "on\n"


@pytest.mark.usefixtures("only_second_gateway")
@pytest.mark.parametrize("gateway_flags", [["--size", "tiny=3cpu,300MiB"]])
def test_a_size_is_carried_out_or_refused():
    def size_of(metadata):
        with Sandbox.create(metadata=metadata) as sandbox:
            return int(sandbox.commands.run("nproc").stdout), sandbox.get_info().memory_mb

    assert size_of({"image": "base", "size": "xl"}) == (8, 16384)
    assert size_of({"platform/image": "base", "platform/size": "tiny"}) == (3, 300)
    assert size_of({"size": "tiny", "forkyard.cpus": "1"}) == (1, 300)
    assert size_of({"batch/size": "64"}) == (2, 2048)
    with pytest.raises(e2b.SandboxException, match="lg, md, sm, tiny, xl"):
        size_of({"size": "huge"})


def test_allow_out_alone_denies_nothing():
    """As on E2B. No connection is made."""
    with Sandbox.create(network={"allow_out": ["192.0.2.1"]}) as sandbox, Client() as yard:
        network = yard.sandbox(sandbox.sandbox_id).info().spec.network
        assert network.open and list(network.allow) == ["192.0.2.1"]
        with pytest.raises(e2b.SandboxException, match="ALL_TRAFFIC"):
            sandbox.update_network({"allow_out": ["example.org"]})
    with pytest.raises(e2b.SandboxException, match="ALL_TRAFFIC"):
        Sandbox.create(network={"allow_out": ["example.org"]})


@pytest.mark.usefixtures("only_second_gateway")
@pytest.mark.parametrize("gateway_flags", [["--no-open-egress"]])
def test_an_operator_can_forbid_open_egress(cluster):
    with pytest.raises(e2b.SandboxException, match="forbids open egress.*allow_internet_access=False"):
        Sandbox.create()
    with Sandbox.create(allow_internet_access=False, network={"allow_out": ["192.0.2.1"]}) as sandbox:
        with pytest.raises(e2b.SandboxException, match="forbids open egress"):
            sandbox.update_network({})
        sandbox.fork()[0].kill()
    Template.build(Template().from_base_image().run_cmd("true"), "built-all-the-same")

    first_gateway = (cluster / "env").read_text().split()[1].removeprefix("FORKYARD_URL=")
    with Client(first_gateway) as lax, lax.create(network=True) as box, box.snapshot() as snap, Client() as yard:
        for call in (
            yard.snapshot(snap.id).fork,
            lambda: yard.create(network=["0.0.0.0/0"]),
            lambda: yard.create(network=["0.0.0.0/1", "128.0.0.0/1"]),  # GD-5, as are the next
            lambda: yard.create(network=[f"{n}.0.0.0/8" for n in range(1, 224)]),
            lambda: yard.create(network=True, labels={"forkyard.build": "x"}),
        ):
            with pytest.raises(Invalid, match="forbids open egress"):
                call()
        yard.snapshot(snap.id).fork(network=False)[0].destroy()
