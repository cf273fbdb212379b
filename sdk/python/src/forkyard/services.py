"""HTTP servers whose requests outlive a pause or a fork."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field

from ._wire import Message


@dataclass(frozen=True)
class Service:
    """A server's URL, with headers that the host adds to each request.

    Their values enter neither the sandbox nor its snapshots, so a fork must give them again.
    """

    url: str
    headers: Mapping[str, str] = field(default_factory=dict, repr=False)


#: By the name that each has in the sandbox. In a fork, None removes an inherited one.
Services = Mapping[str, str | Service | None]


def encode_services(services: Services | None) -> Message | None:
    if not services:
        return None
    return {
        name: {"url": to.url, "headers": dict(to.headers)} if isinstance(to, Service) else {"url": to or ""}
        for name, to in services.items()
    }
