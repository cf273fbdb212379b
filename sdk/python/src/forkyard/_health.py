"""A container's health check, at the times at which Docker would make it."""

from __future__ import annotations

import shlex
from dataclasses import astuple, dataclass, replace

from .types import HealthTimes, Startup

_DOCKERS_DEFAULTS = HealthTimes(30_000, 30_000, 0, 5000, 3)


@dataclass(frozen=True)
class Healthcheck:
    """Its times are in seconds."""

    script: str
    timeout: float
    #: The time until it must have passed.
    patience: float
    cwd: str | None = None
    interval: float = 0.05
    start_period: float = 0
    start_interval: float = 0
    #: Whether the first check waits for an interval too, as Docker's does.
    waits: bool = False
    #: What a compose file sets. The image's check has the rest.
    times: HealthTimes | None = None

    def interval_at(self, age: float) -> float:
        return max(self.start_interval if age < self.start_period else self.interval, 0.05)


def laid_over(given: Healthcheck | None, image: Startup) -> Healthcheck:
    """Returns the check of a container, of which a compose file may give a part."""
    if given and not given.times:
        return given
    script = given.script if given else shlex.join(image.health_check)
    if not given and not image.health_times:  # its interval was not stored, but was at most its patience
        patience = image.health_patience_ms / 1e3
        interval = min(_DOCKERS_DEFAULTS.interval_ms / 1e3, patience)
        return Healthcheck(script, image.health_timeout_ms / 1e3, patience, interval=interval, waits=True)
    known = image.health_times or HealthTimes(0, image.health_timeout_ms, 0, 0, 0)
    layers = [astuple(times) for times in (given and given.times, known, _DOCKERS_DEFAULTS) if times]
    *milliseconds, retries = (next(filter(None, values), 0) for values in zip(*layers, strict=True))
    interval, timeout, start_period, start_interval = (ms / 1e3 for ms in milliseconds)
    check = Healthcheck(script, timeout, start_period + retries * (interval + timeout), waits=True)
    if not image.health_times:
        check = replace(check, patience=max(check.patience, image.health_patience_ms / 1e3))
    return replace(check, interval=interval, start_period=start_period, start_interval=start_interval)
