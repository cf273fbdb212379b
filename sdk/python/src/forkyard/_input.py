"""Standard input that is too large, or comes too late, to go with its command's request."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterable, AsyncIterator, Iterable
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
    """Reads on another thread, as a pipe or a generator may block."""
    if read := getattr(source, "read", None):
        while part := await asyncio.to_thread(read, PIECE_SIZE):
            yield part
    else:
        parts, end = iter(source), object()
        while (part := await asyncio.to_thread(next, parts, end)) is not end:
            yield part
