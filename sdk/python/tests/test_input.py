"""Input that is streamed to a command."""

import asyncio
import io
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from forkyard import Invalid


async def test_an_input_that_waits_starves_no_other(box):
    """SD-9."""
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
    waiting, go_on = threading.Event(), threading.Event()

    def slow():
        waiting.set()
        go_on.wait()
        yield "slow"

    first = asyncio.ensure_future(box.exec("cat", stdin=slow()))
    try:
        while not waiting.is_set():
            await box.exec("true")
        assert (await box.exec("cat", stdin=io.BytesIO(b"quick"), timeout=20)).stdout == "quick"
    finally:
        go_on.set()
    assert (await first).stdout == "slow"


async def test_a_piece_that_is_refused_is_an_error(box, monkeypatch):
    """SD-18. The gateway refuses so large a piece, as a proxy may a smaller one."""
    monkeypatch.setattr("forkyard._input.PIECE_SIZE", 40 << 20)
    with pytest.raises(Invalid):
        await box.exec("wc -c", stdin=io.BytesIO(bytes(40 << 20)), timeout=20)
