"""An upload keeps its files' times, and a replay makes other files later. `make` needs both in their first order."""

from __future__ import annotations

import base64
import bisect
import io
import tarfile
from collections.abc import Sequence
from decimal import Decimal

from . import _wire

#: For each call of a replay, in order: when it had first begun and when it began again, on the wall clock, and for how
#: long the replay had waited before that. All are in nanoseconds.
Replayed = list[tuple[int, int, int]]


def _later(ns: int, replay: Replayed) -> int:
    """The times between two lost calls are pressed, in their order, into the wait before the second began again."""
    if not replay or not replay[0][0] < ns < replay[-1][1]:
        return ns
    if (i := bisect.bisect_left(replay, (ns, 0, 0))) == len(replay):
        return replay[-1][1]
    first, again, waited = replay[i]
    whole = first - replay[i - 1][0]
    return again - (first - ns) * min(waited, whole) // whole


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
