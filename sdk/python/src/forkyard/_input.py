"""Standard input that is too large, or comes too late, to go with its command's request."""

from __future__ import annotations

import asyncio
import functools
from collections.abc import AsyncIterable, AsyncIterator, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextvars import copy_context
from typing import IO, Any

from .errors import Invalid

#: Text, bytes, an open file, or pieces of text or bytes.
Input = bytes | str | IO[Any] | Iterable[bytes | str] | AsyncIterable[bytes | str]

PIECE_SIZE = 2 << 20


def _bytes(data: object) -> bytes:
    if not isinstance(data, str | bytes | bytearray | memoryview):
        raise Invalid(f"stdin is made of text or bytes, not of {type(data).__name__}")
    return data.encode() if isinstance(data, str) else bytes(data)


def split(stdin: Input) -> tuple[bytes, AsyncIterator[bytes] | None]:
    """Returns what goes with the request, or else the pieces that follow it."""
    if not isinstance(stdin, str | bytes | bytearray | memoryview):
        return b"", _pieces(stdin)
    data = _bytes(stdin)
    return (data, None) if len(data) <= 2 * PIECE_SIZE else (b"", _pieces([data]))


async def _pieces(source: Any) -> AsyncIterator[bytes]:
    async for part in source if isinstance(source, AsyncIterable) else _read(source):
        data = _bytes(part)
        for at in range(0, len(data), PIECE_SIZE):
            yield data[at : at + PIECE_SIZE]


async def _read(source: Any) -> AsyncIterator[object]:
    """Reads on a thread of its own, as a pipe or a generator may block for any time."""
    thread, loop = ThreadPoolExecutor(1, "forkyard-input"), asyncio.get_running_loop()
    try:
        if read := getattr(source, "read", None):
            while part := await loop.run_in_executor(thread, copy_context().run, read, PIECE_SIZE):
                yield part
            if part is None:
                raise Invalid("stdin must be a file that blocks until it has data")
        else:
            end = object()
            take = functools.partial(next, iter(source), end)
            while (part := await loop.run_in_executor(thread, copy_context().run, take)) is not end:
                yield part
    finally:
        thread.shutdown(wait=False)
