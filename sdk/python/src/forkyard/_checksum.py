"""The checksums by which a replay compares outputs and files."""

from __future__ import annotations

import re
import zlib

from .errors import Invalid

#: What test runners print anew at each run: durations, the rules that pytest fits around one, and objects' addresses.
TIMES_AND_ADDRESSES = r"\b\d+\.\d+ ?m?s\b( \(\d+:\d\d:\d\d\))?|^=+ | =+$| at 0x[0-9a-f]+"
#: `replay_ignores` applies to a command's output, and to a read, up to these sizes. A search is far slower than either.
SEARCHED_OUTPUT, SEARCHED_READ = 16 << 20, 4 << 20

#: A length and a CRC.
Checksum = tuple[int, int]


def compile_ignored(pattern: str | None) -> re.Pattern[bytes] | None:
    try:
        return re.compile(pattern.encode()) if pattern else None
    except (re.error, AttributeError) as error:
        raise Invalid(f"replay_ignores is not the text of a regular expression: {error}") from error


def checksum(data: bytes | bytearray, before: Checksum = (0, 0)) -> Checksum:
    return before[0] + len(data), zlib.crc32(data, before[1])


class Search:
    """Sums data as it arrives, without what a pattern matches in each line. It gives up beyond a size."""

    def __init__(self, ignored: re.Pattern[bytes], most: int) -> None:
        self._ignored, self._room = ignored, most
        self._lines, self._rest = (0, 0), bytearray()

    def add(self, data: bytes) -> None:
        self._room -= len(data)
        if self._room < 0:
            self._rest.clear()
            return
        self._rest += data
        if b"\n" in data:
            *lines, rest = bytes(self._rest).split(b"\n")
            kept = [self._ignored.sub(b"", line) for line in lines]
            self._lines, self._rest = checksum(b"\n".join([*kept, b""]), self._lines), bytearray(rest)

    def final(self) -> Checksum | None:
        """Is for data that has ended, and returns None if it has given up."""
        return None if self._room < 0 else checksum(self._ignored.sub(b"", bytes(self._rest)), self._lines)
