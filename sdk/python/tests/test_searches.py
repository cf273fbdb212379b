"""What `replay_ignores` costs, and that it finds the same however output is cut."""

import re
import tracemalloc

from forkyard import TIMES_AND_ADDRESSES, AsyncClient
from forkyard._checksum import Search


def test_a_search_does_not_depend_on_the_pieces():
    def search(text, size):
        found = Search(re.compile(TIMES_AND_ADDRESSES.encode()), 1000)
        for at in range(0, len(text), size):
            found.add(text[at : at + size])
        return found.final()

    text = b"== 4 passed in %s ==\n\n<at 0x1f> took %s"
    assert len({search(text % (took, took), size) for took in (b"1.5s", b"12.25s") for size in (1, 7, 100)}) == 1
    assert search(text % (b"1.5s", b"1.5s"), 7) != search(text % (b"1.5s", b"long"), 7)


# SDK-3
async def test_a_flood_of_short_lines_takes_little_more_memory_than_itself(box):
    async with AsyncClient(replay_ignores=TIMES_AND_ADDRESSES) as yard:
        tracemalloc.start()
        try:
            await yard.sandbox(box.id).exec("yes 123456789 | head -c 20M")
            _, peak = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert peak < 150 << 20
