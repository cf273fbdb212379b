"""Protobuf's JSON mapping, and the errors of the Connect protocol."""

from __future__ import annotations

import base64
import functools
import math
import re
from datetime import datetime, timezone
from types import UnionType
from typing import Any, Literal, TypeVar, cast, get_args, get_origin, get_type_hints

from . import errors
from .types import FileInfo, Log, LogEntry, Result, Saved, Stalls

T = TypeVar("T")
Message = dict[str, Any]

_KINDS: dict[str, type[errors.ForkyardError]] = {
    "REFUSED": errors.Refused,
    "UNAVAILABLE": errors.Unavailable,
    "SANDBOX_LOST": errors.SandboxLost,
    "NOT_FOUND": errors.NotFound,
    "COMMAND_TIMEOUT": errors.CommandTimeout,
    "OUT_OF_MEMORY": errors.OutOfMemory,
    "UNCAPTURABLE": errors.Uncapturable,
    "CORRUPT": errors.Corrupt,
    "INVALID": errors.Invalid,
    "UNAUTHENTICATED": errors.Unauthenticated,
    "LIMIT_EXCEEDED": errors.LimitExceeded,
    "INCOMPATIBLE": errors.Incompatible,
    "ALREADY_EXISTS": errors.AlreadyExists,
    "INTERRUPTED": errors.Interrupted,
    "MOVED": errors.Unavailable,
}
# For errors that carry no Failure. Any other such error leaves the outcome unknown.
_CODES = {
    "unauthenticated": errors.Unauthenticated,
    "invalid_argument": errors.Invalid,
    "resource_exhausted": errors.Invalid,
    "unimplemented": errors.Invalid,
}


def encode(data: bytes | str) -> str:
    return base64.b64encode(data.encode() if isinstance(data, str) else data).decode()


def path_bytes(path: str) -> bytes:
    """A path's bytes that are not UTF-8 are lone surrogates in its text, as in the `os` module."""
    try:
        return path.encode(errors="surrogateescape")
    except UnicodeEncodeError as error:
        raise errors.Invalid(f"{path!r:.200} is neither text nor bytes: {error}") from error


def path_text(path: bytes) -> str:
    return path.decode(errors="surrogateescape")


def paths(**fields: str) -> Message:
    """Returns the fields of a request for those paths, or a Dockerfile. One that is not UTF-8 goes as bytes."""
    message = {}
    for name, path in fields.items():
        if re.search("[\ud800-\udfff]", path):
            name, path = f"raw{name.title()}", encode(path_bytes(path))
        message[name] = path
    return message


def file_info(message: Message) -> FileInfo:
    """Converts a FileInfo."""
    raw = {name: message.get(f"raw{name.title()}") for name in ("name", "link")}
    return decode(FileInfo, message | {name: path_text(base64.b64decode(text)) for name, text in raw.items() if text})


def duration(seconds: float | None) -> str | None:
    if seconds is None:
        return None
    if 0 < abs(seconds) < 1e-6:  # zero would mean for ever
        seconds = math.copysign(1e-6, seconds)
    return f"{seconds:.6f}s"


def present(**fields: Any) -> Message:
    """Returns a message without the fields that are None."""
    return {name: value for name, value in fields.items() if value is not None}


def decode(cls: type[T], message: Message) -> T:
    """Builds a dataclass from a message, which leaves out whatever is zero."""
    return cls(**{name: _convert(hint, message.get(key)) for name, key, hint in _fields(cast(Any, cls))})


@functools.cache
def _fields(cls: Any) -> list[tuple[str, str, Any]]:
    return [(name, re.sub("_(.)", lambda m: m[1].upper(), name), hint) for name, hint in get_type_hints(cls).items()]


def _convert(hint: Any, value: Any) -> Any:
    origin = get_origin(hint)
    if origin is UnionType:
        return None if value is None else _convert(get_args(hint)[0], value)
    if origin is list:
        return [_convert(get_args(hint)[0], item) for item in value or ()]
    if origin is dict:
        return value or {}
    if origin is Literal:
        return str(value).lower()
    if hint is datetime:
        whole, _, fraction = value.rstrip("Z").partition(".")
        return datetime.fromisoformat(f"{whole}.{fraction[:6]:0<6}").replace(tzinfo=timezone.utc)
    if hint in (int, str, bool):
        return hint() if value is None else hint(value)
    return decode(hint, value or {})


def stalls(stalled: Message) -> Stalls:
    """Converts a Stalled. Only the names of its causes end in "Us"."""
    found = Stalls({name[:-2]: int(us) / 1e6 for name, us in stalled.items() if name.endswith("Us")})
    taken = sum(seconds for cause, seconds in found.items() if cause != "own")
    found.total = max(int(stalled.get("totalMicros", 0)) / 1e6, taken)
    found.since_start = int(stalled.get("sinceStartMicros", 0)) / 1e6
    found.connection_cut = stalled.get("connectionCut", False)
    return found


def result(exit: Message, stdout: bytes, stderr: bytes) -> Result:
    """Converts an Exit."""
    return Result(
        exit_code=exit.get("code", 0),
        stdout_bytes=stdout,
        stderr_bytes=stderr,
        signal=exit.get("signal", 0),
        snapshot=exit.get("snapshot", {}).get("id"),
        stalled_by=stalls(exit.get("stalled", {})),
        oom_kills=exit.get("oomKills", 0),
        hint=exit.get("hint", ""),
        output_cut=exit.get("outputCut", False),
        seconds=int(exit.get("timing", {}).get("runUs", 0)) / 1e6,
        cpu_seconds=int(exit.get("cpuUs", 0)) / 1e6,
        peak_memory=int(exit.get("peakMemory", 0)),
    )


def log(message: Message) -> Log:
    """Converts a CommandLog."""
    entries = [_log_entry(entry) for entry in message.get("entries", ())]
    return Log(entries, int(message.get("dropped", 0)), message.get("maybePartial", False))


def _log_entry(entry: Message) -> LogEntry:
    exit = entry.get("exit", {})
    reason = exit.get("stalled", {}).get("reason")
    return LogEntry(
        command=entry.get("command", ""),
        sandbox=entry.get("sandbox", ""),
        started=_convert(datetime, entry["started"]),
        result=result(exit, base64.b64decode(entry.get("stdout", "")), base64.b64decode(entry.get("stderr", ""))),
        seconds=int(exit.get("timing", {}).get("runUs", 0)) / 1e6 if "exit" in entry else None,
        error=f"it was interrupted, as {reason}" if reason else entry.get("error", ""),
        container=entry.get("container", ""),
    )


def failure(message: Message) -> errors.ForkyardError:
    """Converts a Failure."""
    error = _KINDS.get(message.get("kind", ""), errors.ForkyardError)(
        message.get("message", ""),
        retry_after=float(message.get("retryAfter", "0s")[:-1]),
        saved=decode(Saved, message["saved"]) if "saved" in message else None,
    )
    error.salvaged = "salvage" in message
    error._exit = message.get("exit")
    error._on_hold = message.get("onHold", False)
    error._etcd_away = message.get("etcdAway", False)
    error._own = message.get("own", False)
    return error


def error(message: Message) -> errors.ForkyardError:
    """Converts a Connect error. Gateways give its Failure as JSON too, which spares us a protobuf library."""
    for detail in message.get("details", ()):
        if detail.get("type") == "forkyard.v1.Failure" and "debug" in detail:
            return failure(detail["debug"])
    return _CODES.get(message.get("code", ""), errors.Unavailable)(message.get("message") or str(message))
