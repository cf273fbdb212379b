import asyncio
import pickle

import pytest

from forkyard import Client, CommandTimeout, Invalid


async def said(shell, script):
    result = await shell.run(script)
    assert (result.exit_code, result.stderr) == (0, "")
    return result.stdout


@pytest.mark.parametrize("bash", [True, False])
async def test_state_lasts_through_forks_and_pauses(box, bash):
    if not bash:
        await box.exec("rm /usr/bin/bash")
    await said(
        box.shell(), "mkdir '/a b'; cd /etc; cd '/a b'; export A=\"it's\n\\$1\"; B=é; umask 027; alias hi='echo hi'"
    )
    (child,) = await (await box.snapshot()).fork()
    await said(box.shell(), "A=parent")
    await child.pause()
    shell = pickle.loads(pickle.dumps(child.shell()))
    seen = await said(shell, "pwd; printenv A; echo $B $#; printenv B; umask; hi; cd -")
    assert seen == "/a b\nit's\n$1\né 0\n0027\nhi\n/etc\n"
    assert await said(child.shell("other"), "echo $PWD $A") == "/\n"


@pytest.mark.parametrize("bash", [True, False])
async def test_a_forks_variables_reach_it_unless_it_has_set_them(yard, labels, bash):
    box = await yard.create(labels=labels, env={"SEED": "1", "SET": "1", "not a name": ""})
    if not bash:
        await box.exec("rm /usr/bin/bash")
    await said(box.shell(), "SET=own")
    (child,) = await (await box.snapshot()).fork(env={"SEED": "2", "SET": "2"})
    for _ in range(2):
        assert await said(child.shell(), "printenv SEED SET") == "2\nown\n"


async def test_odd_states_lose_nothing(box):
    shell = box.shell()
    await said(shell, "shopt -s extglob\nf() { case a in @(b)|a) echo f; esac; }; shopt -u extglob; a-b() { :; }; A=1")
    await said(shell, "set -o posix")
    assert "has not kept" in (await shell.run("ulimit -f 0; A=2")).stderr
    assert await said(shell, "f; echo $A; shopt -q extglob || echo off") == "f\n1\noff\n"


async def test_bash_keeps_more(box):
    shell = box.shell(env={"GIVEN": "1", "GONE": "2"}, cwd="/tmp", user="nobody")
    await said(shell, "shopt -s extglob\nf() { case $1 in @(a|b)) echo yes; esac; }; declare -A M=([k]=v); unset GONE")
    await said(shell, "set -u -o pipefail; GIVEN=3; readonly R=4; IFS=:; trap true EXIT")
    assert await said(shell, "f a; echo ${M[k]} $GIVEN ${GONE-unset} $R $PWD") == "yes\nv 3 unset 4 /tmp\n"
    assert (await shell.run("false | true")).exit_code == 1
    assert "line 2: nothing: command not found" in (await shell.run("true\nnothing")).stderr


async def test_a_virtual_environment_stays_active(box):
    shell = box.shell()
    await said(shell, "python3 -m venv --without-pip /v && . /v/bin/activate")
    assert await said(shell, "command -v python3; deactivate") == "/v/bin/python3\n"
    assert await said(shell, "command -v python3") == "/usr/bin/python3\n"


async def test_no_command_ends_it(box):
    shell = box.shell()
    assert (await shell.run("cd /etc; exit 3")).exit_code == 3
    assert (await shell.run("if 'oops")).exit_code == 2
    assert (await shell.run("A=1; set -e; false; A=2")).exit_code == 1
    with pytest.raises(CommandTimeout):
        await shell.run("cd /; sleep 999", timeout=0.2)
    await asyncio.gather(*(shell.run("A=$((A + 1))") for _ in range(5)))
    assert (await shell.run("cat; echo $PWD $A", stdin="in ")).stdout == "in /etc 6\n"
    assert (await box.log()).entries[0].command == "cd /etc; exit 3"


def test_without_await(labels):
    with Client() as yard, yard.create(labels=labels) as box:
        box.shell().run("cd /tmp")
        assert pickle.loads(pickle.dumps(box.shell())).run("pwd").stdout == "/tmp\n"


async def test_bash_keeps_attributes_and_options(yard, labels):
    """SD-7."""
    box = await yard.create(labels=labels, env={"GIVEN": "1"})
    for first, then, want in [
        ("cd /tmp; pushd /usr; pushd /etc", "dirs", "/etc /usr /tmp"),
        ("declare -A m; declare -i n; export T", "m[a]=1 m[b]=2 n=1+2 T=5; echo ${m[a]} $n `printenv T`", "1 3 5"),
        ("export -n HOME GIVEN", "printenv HOME GIVEN; echo $HOME $GIVEN", "/root 1"),
        ("set +B -e; shopt -u sourcepath", "shopt -q sourcepath || echo {a,b} $-", "{a,b} ehc"),
        ("shopt -s nocasematch; uid=5 BASH_LIB=6", "[[ a = A ]] && echo $uid $BASH_LIB", "5 6"),
        ("f() { cat <<E\nf\nE\n}; readonly IFS; command() { :; }; set -T; trap 'echo x' DEBUG", "f", "f"),
        ("echo() { :; }; printf() { :; }; cd /tmp", "pwd", "/tmp"),
        ("f() { cat <<E | tr a b\na $1\nE\n}; set -a", "f *-none", "b *-none"),
    ]:
        await said(box.shell(first), first)
        await said(box.shell(first), ":")
        assert (await box.shell(first).run(then)).stdout == want + "\n", first
    await said(box.shell(), "f() { if ! cat <<E\ntext\nE\nthen echo a; echo b; fi; echo c; }")
    with pytest.raises(Invalid, match="cannot save the here-document of f"):
        await box.shell().run("f")


@pytest.mark.parametrize("bash", [True, False])
async def test_no_script_runs_in_another_directory(box, bash):
    """SD-7."""
    if not bash:
        await box.exec("rm /usr/bin/bash")
    shell = box.shell()
    await said(shell, "A=1; mkdir -p /a/src; cd /a/src; mv /a /b")
    assert await said(shell, "pwd; rm -r /b") == "/b/src\n"
    for _ in range(2):
        with pytest.raises(Invalid, match="/b/src, is gone .* the next starts in /$"):
            await shell.run("touch ran", key="once")
    assert await said(shell, "echo ran* $A $PWD; mkdir /c; cd /c; rmdir /c") == "ran* 1 /\n"
    assert await said(shell, "cd /etc && pwd") == "/etc\n"


async def test_another_user_can_neither_plant_nor_read_a_state(box):
    """GD-8."""
    agent = box.shell(user="nobody")
    await said(agent, "true")
    plant = 'cd /dev/.shm; set -- .shell-*; f=${1/65534/0}; printf 0 >$f; echo "echo planted" >$f-0; mkdir -p $f-1/d'
    await said(agent, plant)
    assert await said(box.shell(env={"TOKEN": "hunter2"}), "A=1") == ""
    await box.exec("cd /dev/.shm; rm .shell-0-*-[sl]*; chmod 644 .shell-0-*")  # as afa1f0ce left them
    assert await said(box.shell(), "echo $A") == "1\n"
    assert (await agent.run("grep -rs 'hunter[2]' .")).stdout == ""


async def test_scripts_take_turns_and_an_abandoned_one_undoes_nothing(box):
    """SD-6."""
    await asyncio.gather(*(box.shell().run("sleep 0.1; A=$((A + 1))") for _ in range(4)))
    script = "touch /began; until [ -e /go ]; do sleep 0.05; done"
    abandoned = asyncio.ensure_future(box.shell().run(script, key="left"))
    await box.exec("until [ -e /began ]; do sleep 0.05; done")
    abandoned.cancel()
    await said(box.shell(), "cd /usr")
    await box.write("/go", "")
    assert "has not kept" in (await box.command("left").wait()).stderr
    assert await said(box.shell(), "echo $PWD $A") == "/usr 4\n"


async def test_a_printed_log_cannot_drive_the_terminal(box):
    """GD-10."""
    await box.shell().run(r"printf '\e[2J'")
    assert str(await box.log()).endswith("| [2J")


async def test_a_script_keeps_its_turn_through_a_pause(box):
    """BA-3."""
    first = asyncio.ensure_future(box.shell().run("touch /began; until [ -e /go ]; do sleep 0.05; done; A=1"))
    await box.exec("until [ -e /began ]; do sleep 0.05; done")
    await box.pause()
    second = asyncio.ensure_future(said(box.shell(user="0"), "echo $A"))
    await asyncio.wait([second], timeout=1)
    await box.write("/go", "")
    assert ((await first).stderr, await second) == ("", "1\n")


@pytest.mark.parametrize("bash", [True, False])
async def test_limits_that_a_script_has_changed_are_kept_and_a_forks_others_reach_it(box, bash):
    """CW-9."""
    if not bash:
        await box.exec("rm /usr/bin/bash")
    await said(box.shell(), "set -e; IFS=:; ulimit -Ss 4096; ulimit -t 900; ulimit -St 800")
    (child,) = await (await box.snapshot()).fork(open_files=500)
    show = "ulimit -Ss; ulimit -St; ulimit -Ht; ulimit -n"
    for _ in range(2):
        assert await said(child.shell(), show) == "4096\n800\n900\n500\n"
    await said(child.shell(), "ulimit -Sn 600")
    assert await said(child.shell(), "ulimit -n") == "600\n"


async def test_no_option_changes_what_is_kept(yard, labels):
    """CW-9. One bash that runs all the scripts is the reference."""
    box = await yard.create(labels=labels, env={"SEED": "1"})
    first = "X=100; declare -A M=([k]=v); f() { echo f; }; shopt -s nullglob; ulimit -f 9000; pushd /etc >/dev/null"
    show = "echo $X $SEED ${M[k]} $SHELLOPTS /no*; f; ulimit -f; dirs; env | grep -c __forkyard || :"
    for option in ["keyword", "allexport", "errexit", "nounset", "noclobber", "noglob", "posix", "physical"]:
        shell, script = box.shell(option), f"{first}; set -o {option}"
        await said(shell, script)
        expected = (await box.exec(["bash", "-c", f"{script}; {show}"])).stdout
        for _ in range(2):
            assert (option, await said(shell, show)) == (option, expected)
