"""An upload keeps its files' times, and a replay makes other files later. `make` needs both in their first order."""

from __future__ import annotations

import base64
import bisect
import io
import tarfile
from collections.abc import Sequence
from decimal import Decimal

from . import _wire

#: When each call of a replay had first begun, and when it began again, in nanoseconds on the wall clock and in order.
Replayed = list[tuple[int, int]]


def _later(ns: int, replay: Replayed) -> int:
    """A time from among the lost calls, or since, becomes that at which the next of them began again."""
    if not replay or not replay[0][0] < ns < replay[-1][1]:
        return ns
    return replay[min(bisect.bisect_left(replay, (ns, 0)), len(replay) - 1)][1]


def retime(tar: str, replays: Sequence[Replayed]) -> str:
    """Takes and returns an archive in base64."""
    whole, copy = base64.b64decode(tar), bytearray()
    with tarfile.open(fileobj=io.BytesIO(whole), mode="r:", encoding="utf-8") as archive:
        for entry in archive:
            ns = int(Decimal(entry.pax_headers.get("mtime", entry.mtime)).scaleb(9))
            for replay in replays:
                ns = _later(ns, replay)
            entry.pax_headers = {**entry.pax_headers, "mtime": f"{Decimal(ns).scaleb(-9):f}"}
            end = entry.offset_data + entry.size + -entry.size % tarfile.BLOCKSIZE
            copy += entry.tobuf(tarfile.PAX_FORMAT, "utf-8") + whole[entry.offset_data : end]
    return _wire.encode(bytes(copy))
