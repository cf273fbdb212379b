"""Compose files of one service. Whatever else a file asks for is refused by name, and never ignored."""

from __future__ import annotations

import math
import re
import shlex
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

import yaml  # type: ignore[import-untyped, unused-ignore]

from ._container import Container, Healthcheck, Unsupported

#: These change nothing that a program in the container can see, or that a sandbox does not have anyway.
_HARMLESS = {
    "container_name",
    "expose",
    "init",
    "labels",
    "mem_reservation",
    "ports",
    "pull_policy",
    "stop_grace_period",
}
_VARIABLE = re.compile(r"\$(?:(\$)|(\w+)|\{(\w+)(?:(:?-)([^${}]*))?\}|(\{))")
_ASSIGNMENT = re.compile(r"""(?:export +)?([\w.-]+) *= *(?:'([^'\\]*)'|"([^"\\$]*)"|(?!['"])([^$]*?))(?: +#.*)?""")
_NO_LIMIT = "-1"
_BYTES = {"": 1, "k": 1 << 10, "m": 1 << 20, "g": 1 << 30}
_SECONDS = {"us": 1e-6, "ms": 1e-3, "s": 1, "m": 60, "h": 3600}


class _Loader(yaml.SafeLoader):  # type: ignore[misc, unused-ignore]
    """Compose reads YAML 1.2, in which `no`, `on`, `12:30` and dates are strings."""

    def resolve(self, kind: Any, value: Any, implicit: Any) -> Any:
        tag = super().resolve(kind, value, implicit)
        name = tag.rpartition(":")[2]
        is_word = name == "bool" and value.lower() not in ("true", "false")
        is_time = name == "timestamp" or (name in ("int", "float") and ":" in value)
        return self.DEFAULT_SCALAR_TAG if is_word or is_time else tag


def load(text: str) -> Any:
    return yaml.load(text, _Loader)


def _is_set(value: Any) -> bool:
    """Where Compose wants a boolean, it takes the words of YAML 1.1 too."""
    return bool(value) and str(value).lower() not in ("no", "off", "n", "false")


def _env_file(path: Path, used: set[str]) -> dict[str, str]:
    """Reads the lines whose meaning is plain, and refuses any other that names what is used."""
    found = {}
    for line in map(str.strip, path.read_text("utf-8-sig").splitlines() if path.is_file() else ()):
        if match := _ASSIGNMENT.fullmatch(line):
            found[match[1]] = match[2] or match[3] or match[4] or ""
        elif "=" in line and line.removeprefix("export ").partition("=")[0].strip() in used:
            raise Unsupported(f"escapes, variables or several lines in a value of {path}")
    return found


def apply(compose: Mapping[str, Any], directory: Path, variables: Mapping[str, str], base: Container) -> Container:
    """Returns base as the file's service changes it. Relative paths begin at directory."""
    services = compose.get("services") or {}
    if len(services) != 1:
        raise Unsupported(f"a task of several containers ({', '.join(services)})")
    _check_used({key: compose[key] for key in compose.keys() - {"services", "version", "name"}}, "the compose file")
    ((name, given),) = services.items()
    variables = {**_env_file(directory / ".env", set(re.findall(r"\w+", repr(given)))), **variables}
    service = {key: _interpolate(value, variables) for key, value in (given or {}).items() if value is not None}

    container = _source(service, directory, variables, base)
    limits = service.get("deploy", {}).get("resources", {}).pop("limits", {})
    if not any(service.get("deploy", {}).pop("resources", {}).values()) and not service.get("deploy"):
        service.pop("deploy", None)
    else:
        raise Unsupported(f"`deploy`, beyond its limits, in the service {name}")
    cpus, memory = service.pop("cpus", limits.pop("cpus", None)), service.pop("mem_limit", limits.pop("memory", None))
    _check_used({key: value for key, value in limits.items() if str(value) != _NO_LIMIT}, "`deploy`'s limits")
    network = container.network
    if service.get("network_mode") in ("none", "bridge") and service.pop("network_mode") == "none":
        network = False
    if service.get("platform") == "linux/amd64":
        del service["platform"]
    container = replace(
        container,
        entrypoint=_argv(service.pop("entrypoint", container.entrypoint)),
        command=_argv(service.pop("command", container.command)),
        env={**_environment(service.pop("environment", {}), variables), **container.env},
        user=str(service.pop("user")) if "user" in service else container.user,
        workdir=service.pop("working_dir", container.workdir),
        cpus=(cpus and math.ceil(float(cpus))) or container.cpus,
        memory_mb=(memory and _megabytes(str(memory))) or container.memory_mb,
        healthcheck=_healthcheck(service.pop("healthcheck", {})) or container.healthcheck,
        network=network,
        tty=_is_set(service.pop("tty", False)),
        stdin_open=_is_set(service.pop("stdin_open", False)),
        restarts=_is_set(service.pop("restart", False)),
    )
    _check_used({key: service[key] for key in service.keys() - _HARMLESS}, f"the service {name}")
    return container


def _check_used(rest: Mapping[str, Any], where: str) -> None:
    if keys := sorted(key for key, value in rest.items() if _is_set(value) and not key.startswith("x-")):
        raise Unsupported(f"{', '.join(f'`{key}`' for key in keys)} in {where}")


def _source(service: dict[str, Any], directory: Path, variables: Mapping[str, str], base: Container) -> Container:
    image, build = service.pop("image", None), service.pop("build", None)
    if build is None:
        # Harbor's own file, beneath the task's, says to build. Then `image` only names the result.
        builds = base.dockerfile and base.dockerfile.exists() and service.get("pull_policy") != "always"
        return replace(base, image=image, dockerfile=None, context=None) if image and not builds else base
    build = {"context": build} if isinstance(build, str) else build
    context = directory / (build.pop("context", None) or ".")
    container = replace(
        base,
        image=None,
        context=context,
        dockerfile=context / (build.pop("dockerfile", None) or "Dockerfile"),
        args=_environment(build.pop("args", {}), variables),
        target=build.pop("target", None),
    )
    _check_used(build, "`build`")
    return container


def _interpolate(value: Any, variables: Mapping[str, str]) -> Any:
    def substitute(match: re.Match[str]) -> str:
        dollar, plain, braced, operator, default, other = match.groups()
        if dollar:
            return "$"
        found = variables.get(plain or braced or "")
        if operator and (found is None or (operator == ":-" and not found)):
            return default
        if other or found is None:
            raise Unsupported(f"a variable that is unset, or not of the form ${{NAME:-default}}, in {match.string!r}")
        return found

    if isinstance(value, dict):
        return {key: _interpolate(item, variables) for key, item in value.items()}
    if isinstance(value, list):
        return [_interpolate(item, variables) for item in value]
    return _VARIABLE.sub(substitute, value) if isinstance(value, str) else value


def _argv(value: Any) -> list[str] | None:
    if value is None:
        return None
    return shlex.split(value) if isinstance(value, str) else [str(word) for word in value]


def _environment(given: Any, variables: Mapping[str, str]) -> dict[str, str]:
    """A name without a value takes the caller's, if there is one."""
    if isinstance(given, list):
        given = {name: value if equals else None for name, equals, value in (item.partition("=") for item in given)}
    values = {name: variables.get(name) if value is None else value for name, value in given.items()}
    return {name: str(v).lower() if isinstance(v, bool) else str(v) for name, v in values.items() if v is not None}


def _megabytes(size: str) -> int | None:
    if size == _NO_LIMIT:
        return None
    if not (match := re.fullmatch(r"([\d.]+) ?([kmg]?)i?b?", size.lower())):
        raise Unsupported(f"the size {size!r}")
    return math.ceil(float(match[1]) * _BYTES[match[2]] / (1 << 20))


def _healthcheck(given: Mapping[str, Any]) -> Healthcheck | None:
    def seconds(key: str, default: str) -> float:
        parts = re.findall(r"([\d.]+)(us|ms|s|m|h)", given.get(key) or default)
        return sum(float(number) * _SECONDS[unit] for number, unit in parts)

    test = ["NONE"] if _is_set(given.get("disable")) else given.get("test")
    if not test:
        return None
    kind, *words = ["CMD-SHELL", test] if isinstance(test, str) else test
    timeout = seconds("timeout", "30s")
    patience = seconds("start_period", "0s") + (given.get("retries") or 3) * (seconds("interval", "30s") + timeout)
    return Healthcheck(words[0] if kind == "CMD-SHELL" else shlex.join(words), timeout, patience)
