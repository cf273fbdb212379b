"""What a handle remembers of its calls since its sandbox's last save, and which of them a saved state lacks.

Hosts number the calls that change a sandbox, and save the count. A replay needs proof that the save is whole, and that
each number from that count to the latest belongs to a call of this handle's. client/testdata/losses.json has the cases
that this and the Go client must both pass. See journal/recover.md.
"""

from __future__ import annotations

import itertools
import os
import stat
import time
import weakref
from collections import deque
from dataclasses import dataclass, field, replace

from ._wire import Message
from .errors import ForkyardError, Interrupted, Invalid, NotFound, SandboxLost, Unavailable
from .types import LostCall

EXEC, READ = "Guest/Exec", "Guest/ReadFile"
#: The other calls that tell of files, and the errors by which all of these do.
LOOKS, READ_ERRORS = frozenset(("Guest/Stat", "Guest/ListDir")), (NotFound, Invalid)
#: The other calls that change a sandbox.
CHANGES = frozenset(
    f"Guest/{name}" for name in ("Input", "Signal", "Resize", "WriteFile", "WriteArchive", "MakeDir", "Remove", "Move")
)
#: A handle forgets its oldest calls beyond these.
_MOST_CALLS, _MOST_BYTES = 4096, 16 << 20
_MOST_READS = 1024
#: Each handle may remember its allowance. Calls beyond that share the client's surplus.
_ALLOWANCE, _MOST_SURPLUS, _CALL_OVERHEAD = 64 << 10, 256 << 20, 1 << 10
_IN_BASE64 = ("data", "tar", "stdin")
#: These leave a call's outcome unknown, or not to be trusted.
_FAULTS = (Interrupted, SandboxLost, Unavailable)

_ticks = itertools.count(1)


def now() -> int:
    """Returns the present moment, by the clock that orders all handles' events."""
    return next(_ticks)


@dataclass(slots=True)
class Call:
    method: str
    key: str
    request: Message
    generation: int
    #: The highest number that the handle knew when it began.
    after: int
    began: int = field(default_factory=_ticks.__next__)
    #: For how many seconds no call had begun, and no command had been seen to end, before it.
    gap: float = 0
    ended: int = 0
    #: Zero if the host gave none, as for a repeat.
    number: int = 0
    #: For a repeat, the highest number that its first try can have had. Zero is unknown.
    first: int = 0
    #: Whether its caller has had an answer that stands, and the error if that was one.
    is_answered: bool = False
    error: type[ForkyardError] | None = None
    #: Whether it ended as SandboxLost, which no caller can accept.
    is_lost: bool = False

    @property
    def size(self) -> int:
        encoded = sum(len(self.request.get(name, "")) for name in _IN_BASE64)
        return encoded * 3 // 4 + len(self.request.get("script", ""))

    @property
    def is_uncounted(self) -> bool:
        """Whether it has changed the sandbox with no number, as below level 4. Input need not change anything."""
        return self.is_answered and not (self.error or self.number or self.first or self.command)

    @property
    def command(self) -> str:
        """The one that it is addressed to, if any."""
        return str(self.request.get("command", ""))

    def has_begun_before(self, saved: int) -> bool:
        """Whether a state with that count is from after it began. A key that its caller chose may be far older."""
        return 0 < (self.number or (0 if "checkKey" in self.request else self.first)) <= saved

    def end(self, error: BaseException | None) -> None:
        self.ended, self.is_lost = next(_ticks), isinstance(error, SandboxLost)
        self.is_answered = error is None or (isinstance(error, ForkyardError) and not isinstance(error, _FAULTS))
        if isinstance(error, ForkyardError) and self.is_answered and not self.number:
            self.error = type(error)

    def __str__(self) -> str:
        what = next((self.request[name] for name in ("script", "argv", "path", "from") if name in self.request), "")
        return f"{self.method.removeprefix('Guest/')} {what or self.command}"[:200]


@dataclass(frozen=True, slots=True)
class Ending:
    """How a caller has seen a command end."""

    command: str
    generation: int
    code: int
    #: The length and the checksum of each output, or None if that was not seen from its start.
    outputs: tuple[tuple[int, int], ...] | None
    is_trusted: bool
    #: For how long it had run.
    seconds: float = 0
    at: int = field(default_factory=_ticks.__next__)


@dataclass(frozen=True, slots=True)
class Progress:
    """How far a caller had seen a command get, when it went on without waiting for its end."""

    command: str
    generation: int
    #: The length and the checksum of what it had seen of each output.
    outputs: tuple[tuple[int, int], ...] = ((0, 0), (0, 0))
    #: How many seconds that had taken.
    seconds: float = 0
    #: Whether that does not tell how far it had got, as when the caller has cancelled a wait for its end.
    is_unknown: bool = False
    at: int = field(default_factory=_ticks.__next__)


@dataclass(frozen=True, slots=True)
class Read:
    """What a caller has learnt of a path. It may have been waiting for a background job in that way."""

    method: str
    request: Message
    generation: int
    #: A length and a checksum, or the error.
    answer: tuple[int, int] | type[ForkyardError]
    #: How many seconds had passed since the caller's last change, or the last end of a command.
    seconds: float
    at: int = field(default_factory=_ticks.__next__)


def summarize(answer: Message) -> tuple[int, int]:
    """Is for a stat or a listing. It leaves out times, and the sizes of directories, which differ in any replay."""
    infos, total = [answer["info"]] if "info" in answer else answer.get("entries", ()), 0
    for info in infos:
        size = None if stat.S_ISDIR(info.get("mode", 0)) else info.get("size")
        total += hash((size, *map(info.get, ("name", "link", "mode", "uid", "gid"))))
    return len(infos), total


@dataclass(frozen=True)
class SavedState:
    """What is known of the state that a recovery starts from."""

    #: How many of the sandbox's numbered calls it has, or None if that is not known.
    count: int | None = None
    digest: str = ""
    #: The commands that it has caught halfway.
    running: frozenset[str] = frozenset()
    #: Whether it has no processes, and is a save of this very sandbox.
    has_files_only: bool = False
    is_harmed: bool = False


@dataclass
class Losses:
    """What a saved state lacks."""

    calls: list[LostCall] = field(default_factory=list)
    #: The calls to make again, in their order, and what to wait for between them.
    replay: list[Call] = field(default_factory=list)
    seen: list[Ending | Progress | Read] = field(default_factory=list)
    #: Why a replay could not give the same state, if it could not.
    obstacle: str = ""
    lacks_processes: bool = False
    #: The gap before the first call that is left to its caller, if there is one.
    last_gap: float | None = None
    #: Whether it is the handle's own snapshot or start, so that all of the first gap came after it.
    is_own_save: bool = False

    def add_unknown(self, what: str) -> None:
        self.calls.append(LostCall(what, answered=True))
        self.obstacle = self.obstacle or f"it has lost {what}"


class Surplus:
    """A client's latest calls that were beyond their allowances. It hears of no save, and keeps no handle alive."""

    def __init__(self) -> None:
        self._calls: deque[tuple[weakref.ref[History], int, int]] = deque()
        self._bytes = 0

    def add(self, history: History, call: Call) -> None:
        self._calls.append((weakref.ref(history), call.began, size := call.size + _CALL_OVERHEAD))
        self._bytes += size
        while self._bytes > _MOST_SURPLUS:
            owner, began, size = self._calls.popleft()
            self._bytes -= size
            if (alive := owner()) is not None:
                alive.give_up_through(began)


class History:
    """One handle's."""

    def __init__(self, surplus: Surplus) -> None:
        self._surplus = surplus
        self._calls: deque[Call] = deque()
        self._seen: deque[Ending | Progress] = deque()
        # By command, what has been seen since the last call began.
        self._progress: dict[str, Progress] = {}
        self.reads: deque[Read] = deque()
        # When the last change or save began, and when the last read that was given up had ended.
        self._changed = self._forgotten_read = 0
        # The time of that change, or of the last end of a command.
        self._changed_at = time.monotonic()
        self._bytes = 0
        # These numbers are of that generation.
        self._generation = self._latest = self._forgotten = 0
        # When the last call of any kind began, and when the last recovery was asked for.
        self._last_call = self._recovery_began = 0
        # The process in which it has learnt how far the sandbox's numbers had got, since it was last pickled for
        # another to use. A forked process has a copy, and that knows nothing of the others' calls.
        self._counted_in, self._lent = 0, 0
        # The digest of the last state that it has seen saved or started from.
        self._digest = ""
        #: That of the last snapshot that was taken at the end of one of its commands.
        self.command_digest = ""
        #: The generation whose loss has been raised and passed over, until the caller accepts what has come after it.
        self.passed = 0
        #: When the handle last changed the network, unless it has saved since.
        self.network_changed = 0

    def note_start(self, digest: str) -> None:
        """Is for a fork, a recovery or a rollback that this very handle has made."""
        self._counted_in, self._digest, self._changed_at = os.getpid(), digest, time.monotonic()

    def note_pickle(self) -> None:
        self._counted_in, self._lent = 0, now()

    def idle_seconds(self) -> float:
        return time.monotonic() - self._changed_at

    def note_call(self) -> None:
        self._last_call = next(_ticks)

    def note_recovery(self) -> None:
        self._recovery_began = next(_ticks)

    def begin(self, method: str, target: Message, request: Message) -> Call:
        self._enter(target["generation"])
        for command in list(self._progress):
            self._add_seen(self._progress.pop(command))
        call = Call(method, target["key"], request, target["generation"], self._latest, gap=self.idle_seconds())
        self._calls.append(call)
        self._changed, self._changed_at = call.began, time.monotonic()
        self._bytes += call.size
        while self._bytes > _MOST_BYTES or len(self._calls) > _MOST_CALLS:
            self.give_up_through(self._calls[0].began)
        if self._bytes + len(self._calls) * _CALL_OVERHEAD > _ALLOWANCE:
            self._surplus.add(self, call)
        return call

    def give_up_through(self, began: int) -> None:
        """Forgets the call that began then and all before it, though no save may have them."""
        while self._calls and self._calls[0].began <= began:
            oldest = self._drop_oldest()
            self._forgotten = max(self._forgotten, oldest.number or oldest.after + 1)
        while self._seen and self._seen[0].at < began:
            self._seen.popleft()

    def note_answer(self, call: Call, answer: Message) -> None:
        call.generation = int(answer.get("generation", 0))
        call.number = call.number or int(answer.get("number", 0))
        call.first = call.first or int(answer.get("firstNumber", 0))
        self._enter(call.generation)
        if call.generation == self._generation:
            self._latest = max(self._latest, call.number)
            if call.number > 0 and call.began > self._lent:
                self._counted_in = os.getpid()
        if call.generation > self.passed:
            self.passed = 0

    def note_ending(self, ending: Ending) -> None:
        self._progress.pop(ending.command, None)
        self._add_seen(ending)
        self._changed_at = time.monotonic()

    def note_read(
        self, method: str, request: Message, generation: int, answer: tuple[int, int] | type[ForkyardError]
    ) -> None:
        """Leaves out one that has told nothing new since the last change."""
        self._enter(generation)
        for old in itertools.takewhile(lambda read: read.at > self._changed, reversed(self.reads)):
            if (old.method, old.request, old.generation) == (method, request, generation):
                if old.answer == answer:
                    return
                break
        self.reads.append(Read(method, request, generation, answer, time.monotonic() - self._changed_at))
        if len(self.reads) > _MOST_READS:
            self._forgotten_read = self.reads.popleft().at

    def note_progress(self, progress: Progress) -> None:
        before = self._progress.get(progress.command)
        self._progress[progress.command] = (
            replace(progress, is_unknown=True) if before and before.is_unknown else progress
        )

    def _add_seen(self, seen: Ending | Progress) -> None:
        self._seen.append(seen)
        if len(self._seen) > 2 * _MOST_CALLS:
            at = self._seen.popleft().at
            self.give_up_through(next((call.began for call in self._calls if call.began > at), at))

    def note_save(self) -> int:
        """Returns the present moment, for a save that is about to begin."""
        self._changed, self._changed_at = now(), time.monotonic()
        return self._changed

    def note_pause(self, mark: int) -> None:
        """Is for one that began after that moment. It may be another task's, so it accepts no call for its caller."""
        if mark > self._lent:
            self._counted_in = os.getpid()
        if self.network_changed < mark:
            self.network_changed = 0
        while self.reads and self.reads[0].at < mark:
            self.reads.popleft()
        if self._forgotten_read < mark:
            self._forgotten_read = 0

    def note_snapshot(self, mark: int, digest: str) -> None:
        """Is for one that began after that moment."""
        self.note_pause(mark)
        self._digest, self.passed = digest, 0
        while self._calls and 0 < self._calls[0].ended < mark:
            self._drop_oldest()
        while self._seen and self._seen[0].at < mark:
            self._seen.popleft()
        self._progress = {command: last for command, last in self._progress.items() if last.at > mark}

    def _drop_oldest(self) -> Call:
        self._bytes -= self._calls[0].size
        return self._calls.popleft()

    def _enter(self, generation: int) -> None:
        if generation > self._generation:
            self._generation, self._latest, self._forgotten, self._forgotten_read = generation, 0, 0, 0

    def _left(self, calls: list[Call], unanswered: set[int]) -> tuple[set[str], str]:
        """Returns the keys of the calls that their callers will repeat, and an obstacle if one of them is in doubt.

        A caller that has gone on to another change has accepted a call. A read, a call during the recovery, and input
        that got no answer leave that open, as they may come from another task or from the call itself.
        """
        answered = went_on = 0
        for call in calls:
            is_answered = id(call) not in unanswered
            if is_answered:
                answered = call.began
            if call.began < self._recovery_began and (is_answered or not call.command):
                went_on = call.began
        left, obstacle = set(), ""
        for call in calls:
            if id(call) in unanswered and not 0 < call.ended < (answered if call.is_lost else went_on):
                left.add(call.key)
                if not call.is_lost and 0 < call.ended < self._last_call:
                    obstacle = f"it is not known whether the caller has gone on from this call or repeats it: {call}"
        return left, obstacle

    def losses(self, generation: int, state: SavedState) -> Losses:
        """Compares the calls of that generation, or of one whose loss has been passed over, with a saved state."""
        generation = self.passed or generation
        # Somebody else may have saved after a resume, with the same numbers for other calls.
        is_stale = self.passed and (self._generation > self.passed or state.digest != self._digest)
        if state.count is None or is_stale:
            calls = (call for call in self._calls if not 0 < call.generation < generation)
            found = Losses([LostCall(str(call), call.is_answered) for call in calls])
            found.add_unknown("any of its calls, as it is not known which the saved state has")
            return found
        self._enter(generation)
        found = self._compare(generation, state.count, state.running)
        found.is_own_save = state.digest in (self._digest, self.command_digest)
        # Such a save ends its generation. So a later number shows that the sandbox had started from it.
        found.lacks_processes = state.has_files_only and self._latest <= state.count
        if found.lacks_processes:
            found.add_unknown("all its processes, as only its files were saved")
        if self._counted_in != os.getpid():
            found.add_unknown("whatever other handles have done, as no answer has told this one of that")
        if state.is_harmed:
            found.obstacle = "its last save has a harmed background job"
        return found

    def _compare(self, generation: int, saved: int, running: frozenset[str]) -> Losses:
        found = Losses()
        calls = [call for call in self._calls if call.generation in (0, generation)]
        endings = {e.command: e for e in self._seen if isinstance(e, Ending) and e.generation == generation}
        trusted = {
            e.command: e.at for e in self._seen if isinstance(e, Ending) and e.is_trusted and e.generation == generation
        }
        # An end that its caller has seen answers the call that started the command, and the input that came before it.
        unanswered = {
            id(call)
            for call in calls
            if not (call.is_answered or call.key in trusted or call.began < trusted.get(call.command, 0))
        }
        left, found.obstacle = self._left(calls, unanswered)
        saved_began = max((call.began for call in calls if call.has_begun_before(saved)), default=0)
        found.calls += (
            LostCall(f"the end of {self._name(command)}", answered=command in trusted)
            for command in endings
            if command in running
        )

        numbers, has_uncounted = set(), False
        for call in sorted(calls, key=lambda call: (call.number or call.after + 0.5, call.began)):
            is_left = call.key in left or call.command in left
            if 0 < (call.number or call.first) <= saved or (not call.number and 0 < call.ended < saved_began):
                if is_left:
                    found.obstacle = f"the saved state has begun a call that got no answer: {call}"
                continue
            if call.error and call.after < saved:
                continue
            found.calls.append(LostCall(str(call), answered=id(call) not in unanswered))
            numbers.add(call.number or call.first)
            has_uncounted |= call.is_uncounted
            # A repeat of a key that its caller chose may be of a command from long before.
            may_be_saved = call.after < saved or (
                not is_left and (id(call) in unanswered or "checkKey" in call.request)
            )
            if may_be_saved and not call.number and not call.error:
                found.obstacle = f"it is not known whether the saved state lacks this call: {call}"
            if not is_left:
                found.replay.append(call)
            elif found.last_gap is None:
                found.last_gap = call.gap
        self._add_waits(found, generation, {*running, *(call.key for call in found.replay)} - left, saved_began)
        found.seen += (read for read in self.reads if read.at > saved_began and read.generation in (0, generation))
        found.seen.sort(key=lambda seen: seen.at)
        if self._forgotten_read > saved_began:
            found.obstacle = "its caller's reads were too many to remember"
        if self._forgotten > saved:
            found.add_unknown("earlier calls, which were too many or too large to remember")
        elif has_uncounted:
            found.add_unknown("any of its calls, as its host had not numbered them")
        elif (missing := max(saved, *numbers, 0) - saved - len(numbers - {0})) > 0:
            found.add_unknown(f"{missing} calls or connections that this handle did not make, or got no answer to")
        return found

    def _name(self, command: str) -> str:
        return next((str(call) for call in self._calls if call.key == command), f"command {command}")

    def _add_waits(self, found: Losses, generation: int, commands: set[str], saved_began: int) -> None:
        """Adds what the callers have seen of those commands. The saved state is from after that moment."""
        latest = [replace(last, is_unknown=False) for last in self._progress.values()]  # no call has overtaken these
        for seen in (*self._seen, *latest):
            if seen.command not in commands or seen.generation not in (0, generation):
                continue
            if isinstance(seen, Ending) or (seen.at > saved_began and not seen.is_unknown):
                found.seen.append(seen)
            elif seen.at > saved_began:
                name = self._name(seen.command)
                found.obstacle = f"it is not known how far this command had got when its caller went on: {name}"
