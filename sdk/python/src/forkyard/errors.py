"""Every failure of the infrastructure is an exception, so that none can be scored as a reward."""

from __future__ import annotations

from typing import Any

from .types import Outcome, Result, Saved, Stalls


class ForkyardError(Exception):
    """The base of all errors."""

    def __init__(self, message: str, *, retry_after: float = 0.0, saved: Saved | None = None) -> None:
        super().__init__(message)
        #: Seconds to wait before trying again.
        self.retry_after = retry_after
        #: With SandboxLost, the acknowledged state that `resume` returns to.
        self.saved = saved
        #: With SandboxLost, whether its host has kept its files for `resume(salvaged=True)`.
        self.salvaged = False
        #: From a call on many sandboxes, each one that failed, by id. The others are done.
        self.failures: dict[str, ForkyardError] = {}
        #: Those that are done.
        self.outcomes: list[Outcome] = []
        #: From a command, what it wrote before the error.
        self.stdout = ""
        self.stderr = ""
        #: From a command that has ended, the seconds that it lost, as in `Result`.
        self.stalled = 0.0
        self.stalled_by = Stalls()
        self._on_hold = False
        self._etcd_away = False
        self._own = False
        self._exit: dict[str, Any] | None = None


class Refused(ForkyardError):
    """Memory or storage is short. Nothing happened; try again after `retry_after` seconds."""


class Unavailable(ForkyardError):
    """The outcome cannot be decided now, though the client has retried for as long as its patience."""


class SandboxLost(ForkyardError):
    """The sandbox's live state is gone. Every call says so until `resume`, which returns it to `saved`."""


class Diverged(SandboxLost):
    """A replay has not given what the lost calls gave, or could not be made. Do not go on with that rollout.

    A plain `recover()` then returns the new sandbox, as the replay has left it.
    """


class NotFound(ForkyardError):
    """There is no such sandbox, snapshot, image, command or file."""


class CommandTimeout(ForkyardError):
    """The command ran past its timeout, and was killed."""


class Interrupted(ForkyardError):
    """A fault of the cluster held the command up while its clocks ran, or cost some of its input or output.

    Or the command lost more time than its `max_lost`.
    Do not score it, whatever its exit code.
    """

    #: What the command gave. The exit code is -1 if it is not known, or if the call was a read.
    result: Result = Result(-1, b"", b"")


class OutOfMemory(ForkyardError):
    """The command was killed, as the sandbox passed its own memory limit."""


class LimitExceeded(ForkyardError):
    """The sandbox passed its own limit on disk, output or processes."""

    #: From a command that has ended, its exit code and the output that was kept.
    result: Result | None = None


class Uncapturable(ForkyardError):
    """A process holds state that cannot be saved. The sandbox runs on unharmed."""


class Corrupt(ForkyardError):
    """Stored data failed its checksum, or is missing."""


class Invalid(ForkyardError):
    """The request makes no sense."""


class Unauthenticated(ForkyardError):
    """The API key is missing or wrong."""


class Incompatible(ForkyardError):
    """No host's CPU and kernel can run the snapshot, its processes cannot be restored, or the cluster is too old."""


class AlreadyExists(ForkyardError):
    """The name is taken."""
