"""Requests as a proxy holds them, ticket and all."""

import contextlib
import dataclasses
import re
from unittest import mock

from forkyard._gateway import Gateway

send = Gateway._post_dated
KEY = re.compile(rb'(?<="key": ")\w+')


@dataclasses.dataclass(frozen=True)
class Held:
    gateway: Gateway
    pool: str
    path: str
    kind: str
    ticket: str
    body: bytes
    silence: float

    @property
    def call(self):
        """Is the same for all attempts of one call."""
        return self.path, tuple(KEY.findall(self.body))

    def much_later(self):
        """Returns it as the cluster would see it hours later: with an unknown key, and a ticket from long ago."""
        history, _, *rest = self.ticket.split("-") if "-" in self.ticket else ("", "")
        body = KEY.sub(lambda key: key[0][::-1], self.body)
        return dataclasses.replace(self, ticket="-".join([history, "1", *rest]), body=body)

    async def deliver(self):
        response = await send(self.gateway, self.pool, self.path, self.kind, self.ticket, self.body, self.silence)
        await response.read()
        self.gateway.release(response)


@contextlib.contextmanager
def held_requests(transport):
    """Yields a list that gets a copy of each request that the transport sends."""
    held = []

    def noting(gateway, *request):
        if gateway._transport is transport:
            held.append(Held(gateway, *request))
        return send(gateway, *request)

    with mock.patch.object(Gateway, "_post_dated", noting):
        yield held
