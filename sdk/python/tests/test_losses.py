"""What a saved state lacks, in the cases that the Go client passes too. client/losses_test.go has their fields."""

import asyncio
import json
from pathlib import Path

from forkyard import Interrupted, NotFound, SandboxLost, _wire
from forkyard._history import EXEC, Ending, History, SavedState, Surplus, now

CASES = json.loads((Path(__file__).parents[3] / "client" / "testdata" / "losses.json").read_text())
ERRORS = {
    "lost": SandboxLost(""),
    "interrupted": Interrupted(""),
    "not found": NotFound(""),
    "cancelled": asyncio.CancelledError(),
}


def happen(history, event):
    def begin(method, key, **request):
        return history.begin(method, {"generation": 1, "key": key}, request)

    call, ends = None, event.get("ends")
    history.note_call()
    match event:
        case {"exec": name}:
            call = begin(EXEC, name, script=name)
        case {"write": name}:
            call = begin("Guest/WriteFile", name, path=name, data=_wire.encode(bytes(event.get("bytes", 0))))
        case {"input": name}:
            call = begin("Guest/Input", f"input to {name}", command=name)
        case {"read": name}:
            history.note_read("Guest/Stat", {"path": name}, 1, (0, 0))
        case {"save": "snapshot"}:
            history.note_snapshot(history.note_save(), "digest")
        case {"save": "pause"}:
            history.note_pause(now())
    if call and ("number" in event or ends in (None, "later")):
        history.note_answer(
            call, {"generation": 1, "number": event.get("number", 0), "firstNumber": event.get("first", 0)}
        )
    if call and ends != "never":
        call.end(ERRORS.get(ends))
    if (command := event.get("exec") or event.get("end")) and ends in (None, "interrupted"):
        history.note_ending(Ending(command, 1, 0, None, is_trusted=ends is None))


def test_what_a_saved_state_lacks():
    wrong = {}
    for case in CASES:
        history, save = History(Surplus()), case["save"]
        if not case.get("by_id"):
            history.note_start("digest")
        for event in case["events"]:
            happen(history, event)
        running = frozenset(save.get("running", ()))
        found = history.losses(
            1, SavedState(save.get("count"), "digest", running, "files_only" in save, "harmed" in save)
        )

        lost = [call.description for call in found.calls]
        is_right = len(lost) == len(case["lost"]) and all(map(str.__contains__, lost, case["lost"]))
        if "diverged" in case:
            got = found.obstacle
            is_right &= case["diverged"] in got
        else:
            got = found.obstacle, [call.key for call in found.replay], [seen.command for seen in found.seen]
            is_right &= got == ("", case["replay"], case.get("compared", []))
        if not is_right:
            wrong[case["name"]] = lost, got
    assert not wrong
