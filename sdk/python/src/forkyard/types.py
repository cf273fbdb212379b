"""What calls return. Fields mean what they do in api/yard.proto."""

from __future__ import annotations

from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal

#: A sandbox's text must not be able to drive a terminal.
_NO_CONTROLS = dict.fromkeys({*range(32), *range(127, 160)} - {ord("\t")})


@dataclass(frozen=True)
class Saved:
    """A sandbox's last acknowledged state."""

    #: The snapshot or image that it came from or was last saved as; empty after a pause.
    snapshot: str
    digest: str
    at: datetime | None
    #: Its host was stopping and could not capture its processes, so it has its files alone.
    files_only: bool = False
    #: As in SnapshotInfo.
    untried: str = ""


@dataclass(frozen=True)
class Limits:
    cpus: int
    memory_mb: int
    disk_mb: int
    processes: int
    cpu_weight: int
    open_files: int


@dataclass(frozen=True)
class Network:
    open: bool
    allow: list[str]


@dataclass(frozen=True)
class HealthTimes:
    """The settings of a health check. Zero leaves one to Docker's default."""

    interval_ms: int
    timeout_ms: int
    start_period_ms: int
    start_interval_ms: int
    retries: int


@dataclass(frozen=True)
class Startup:
    """An image's ENTRYPOINT, CMD and HEALTHCHECK. A sandbox does not run them unless its creator does."""

    entrypoint: list[str]
    cmd: list[str]
    health_check: list[str]
    health_timeout_ms: int
    health_patience_ms: int
    #: None if it was stored below level 5.
    health_times: HealthTimes | None = None


@dataclass(frozen=True)
class Container:
    """One service of a sandbox's compose file, laid over its image."""

    name: str
    image: str
    env: dict[str, str]
    user: str
    workdir: str
    startup: Startup


@dataclass(frozen=True)
class Spec:
    """What snapshots and children inherit."""

    image: str
    limits: Limits
    network: Network
    env: dict[str, str]
    user: str
    workdir: str
    still_between_calls: bool
    startup: Startup
    #: The "url" of each, and any "headers", without their values.
    services: dict[str, dict[str, object]]
    #: `env`, `user` and `workdir` above are laid over those of the default one.
    containers: list[Container] = field(default_factory=list)


@dataclass(frozen=True)
class ContainerStatus:
    """How the main command of one of a sandbox's containers is doing."""

    name: str
    #: One that has exited takes no commands, unless it is the default container. Its files can still be read.
    state: Literal["waiting", "running", "exited", "restarting"]
    #: The id for `Sandbox.command`. It is empty for a container that only idles.
    command: str
    exit_code: int
    #: The end of that command's two outputs.
    output: str
    #: How often its `restart` has started it again.
    restarts: int


@dataclass(frozen=True)
class Usage:
    parked: bool
    private_bytes: int
    disk_bytes: int
    threads: int
    cpu_us: int
    #: Why its host has stopped it from growing for now, or empty.
    held: str
    #: As in the `Outcome` of its last resume, which a call may have caused.
    warnings: list[str]
    #: Since its fork: the processes killed at its limit on memory, and the forks refused at that on processes.
    oom_kills: int = 0
    refused_forks: int = 0
    #: The most that `disk_bytes` has been since its fork, as far as its host has sampled it.
    peak_disk_bytes: int = 0
    containers: list[ContainerStatus] = field(default_factory=list)


@dataclass(frozen=True)
class SandboxInfo:
    id: str
    state: Literal["live", "paused", "lost"]
    generation: int
    host: str
    parent: str
    spec: Spec
    labels: dict[str, str]
    saved: Saved
    created: datetime | None
    expires: datetime | None
    #: Lists leave this out.
    usage: Usage | None
    #: It was paused with `hold=True`, and has not been resumed.
    on_hold: bool
    #: Raised by each resume, asked for or not.
    epoch: int


@dataclass(frozen=True)
class SnapshotInfo:
    id: str
    parent: str
    sandbox: str
    digest: str
    spec: Spec
    labels: dict[str, str]
    created: datetime | None
    expires: datetime | None
    #: What taking it added to the store.
    new_bytes: int
    logical_bytes: int
    #: Why it was not restored on trial before it was saved, so that a fork may raise Incompatible. It is usually empty.
    untried: str = ""
    #: Up to 16 addresses outside to which its programs had connections. Every fork finds those reset.
    outside_connections: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class Image:
    name: str
    digest: str
    spec: Spec
    created: datetime | None
    logical_bytes: int
    #: If the cluster pulled it, its digest in the registry: `REPOSITORY@MANIFEST` names the same image for ever.
    manifest: str = ""


@dataclass(frozen=True)
class LostCall:
    """A call that changed a sandbox, or may have, and that its last acknowledged state lacks."""

    #: Such as "Exec make test" or "WriteFile /src/main.c".
    description: str
    #: False if it was still open, was cancelled or met a fault.
    answered: bool


@dataclass(frozen=True)
class Outcome:
    """Where a call on many sandboxes left one of them."""

    id: str
    #: Raised by each loss and rollback.
    generation: int
    host: str
    #: Of a resume: what the pause could not keep as it was. A program may behave differently for it.
    warnings: list[str]


@dataclass(frozen=True)
class Change:
    kind: Literal["added", "removed", "modified"]
    path: str
    size: int


@dataclass(frozen=True)
class FileInfo:
    name: str
    #: st_mode, for the `stat` module. Links are not followed.
    mode: int
    size: int
    uid: int
    gid: int
    modified: datetime | None
    link: str
    #: Hard links to one file have the same. It is empty for a file with one name.
    identity: str = ""


@dataclass(frozen=True)
class CommandInfo:
    command: str
    pid: int
    argv: list[str]
    workdir: str
    pty: bool
    container: str = ""


@dataclass(frozen=True)
class Load:
    resident: int
    parked: int
    memory_limit: int
    memory_used: int
    memory_total: int
    disk_free: int
    store_read_bytes: int
    store_written_bytes: int
    peer_read_bytes: int
    #: Of the host with its sandboxes, since it started.
    cpu_us: int


@dataclass(frozen=True)
class Host:
    name: str
    state: str
    cores: int
    load: Load
    version: str


@dataclass(frozen=True)
class Status:
    cluster: str
    hosts: list[Host]
    sandboxes: int
    snapshots: int
    #: Bytes in the store, before replication.
    stored_bytes: int
    replicated: bool
    #: What an operator should look at, in sentences. A healthy cluster has none.
    problems: list[str]


@dataclass(frozen=True)
class Collected:
    deleted_packs: int
    deleted_bytes: int
    rewritten_bytes: int
    stored_bytes: int
    #: The garbage was deleted, but the store went away before compaction had ended.
    unfinished: bool = False


@dataclass(frozen=True)
class Output:
    """A piece of a command's output. It may end in the middle of a line, or of a character."""

    stream: Literal["stdout", "stderr"]
    data: bytes


@dataclass(frozen=True)
class LossBound:
    """A value for `max_lost`: so many seconds, or that share (0 to 1) of the command's time if that is more."""

    seconds: float
    share: float = 0.0


#: What `grade` and the providers' graders may lose.
GRADING_BOUND = LossBound(seconds=1.0, share=0.1)


class Stalls(dict[str, float]):
    """The seconds that a command lost, by cause: "fence", "store", "host", "cpu", "queue", "pause" or "own".

    Its timeout stood still for all but "own", which is when the sandbox was held for what it did itself.
    """

    #: All that the platform took: from the command, or from its sandbox since the previous result if that is more.
    #: So it also covers background jobs, and pauses between commands.
    total: float = 0.0
    #: What the platform took while the command ran. `max_lost` bounds this.
    since_start: float = 0.0
    #: The platform cut a connection of its sandbox during the command, or since the previous result.
    connection_cut: bool = False

    def __repr__(self) -> str:
        more = "".join(f", {name}={value}" for name, value in vars(self).items() if value)
        return f"Stalls({dict(self)}{more})"


@dataclass(frozen=True)
class Result:
    """How a command ended. A non-zero exit is a result, not an error."""

    #: 128 plus the signal's number, if a signal ended it.
    exit_code: int
    stdout_bytes: bytes
    stderr_bytes: bytes
    signal: int = 0
    #: The id of the snapshot that `exec(snapshot=True)` took.
    snapshot: str | None = None
    #: The seconds that it lost by cause, their `total`, and whether a connection was cut.
    stalled_by: Stalls = field(default_factory=Stalls, compare=False)
    #: How many of the sandbox's processes were killed at its memory limit meanwhile.
    oom_kills: int = 0
    #: A likely cause of its failure that its own output does not give, such as closed egress.
    hint: str = ""
    #: A filter that it left running, such as `tee` or `sort`, still had its output open: more may have been to come.
    output_cut: bool = False
    #: How long it ran, on its sandbox's clock, which stands still in a pause.
    seconds: float = field(default=0.0, compare=False)
    #: That of its first process, and of all that were waited for.
    cpu_seconds: float = field(default=0.0, compare=False)
    #: The largest resident set among those, in bytes, since its sandbox was last restored.
    peak_memory: int = field(default=0, compare=False)

    @property
    def stalled(self) -> float:
        """The seconds that it lost in all."""
        return sum(self.stalled_by.values(), 0.0)

    @property
    def stdout(self) -> str:
        return self.stdout_bytes.decode(errors="replace")

    @property
    def stderr(self) -> str:
        return self.stderr_bytes.decode(errors="replace")


@dataclass(frozen=True)
class LogEntry:
    """One command in a sandbox's log."""

    #: The beginning of its script or arguments.
    command: str
    #: Where it was started, which may be an ancestor.
    sandbox: str
    started: datetime
    #: With only the end of each output. It has no meaningful exit code unless `seconds` is set.
    result: Result
    #: How long it ran. None if it still runs, or could not start.
    seconds: float | None
    #: Why it was killed, was interrupted or could not start.
    error: str
    container: str = ""

    def __str__(self) -> str:
        outcome = "failed" if self.error else "running"
        if self.seconds is not None:
            outcome = f"exit {self.result.exit_code} after {self.seconds:.3f}s"
        if self.result.stalled >= 0.001:
            outcome += f", stalled for {self.result.stalled:.3f}s"
        if self.container:
            outcome += f", container {self.container}"
        parts = ("$ ", self.command), ("| ", self.result.stdout), ("! ", self.result.stderr)
        notes = ("", self.error), ("", self.result.hint)
        lines = [
            f"  {mark}{line.translate(_NO_CONTROLS)}" for mark, text in parts + notes for line in text.splitlines()
        ]
        return "\n".join([f"{self.started:%Y-%m-%d %H:%M:%S}Z  {outcome}", *lines])


@dataclass(frozen=True)
class Log:
    """A sandbox's latest commands, oldest first. It prints as text."""

    entries: list[LogEntry]
    #: How many older ones are no longer kept.
    dropped: int
    #: It is from when a sandbox that is now gone was paused or failed. A host that has died may have run more.
    maybe_partial: bool = False

    def __str__(self) -> str:
        left_out = [f"Earlier commands left out: {self.dropped}"] if self.dropped else []
        return "\n".join(left_out + [str(entry) for entry in self.entries])
