"""Neither end of a forwarded connection takes a part for the whole."""

import asyncio
import socket
import struct

import pytest

SERVER = """
import socket
s = socket.create_server(("", 8000)); print(flush=True)
while True:
    c = s.accept()[0]
    c.sendall(b"half")
    try:
        while c.recv(1 << 16): pass
        print("clean", flush=True)
    except OSError:
        print("reset", flush=True)
"""


@pytest.fixture
async def ends(box):
    """How each connection has ended for the program."""
    pieces = aiter(await box.start(["python3", "-c", SERVER]))
    await anext(pieces)

    async def next_end():
        text = b""
        while not text.endswith(b"\n"):
            text += (await anext(pieces)).data
        return text.decode().strip()

    yield next_end
    await pieces.aclose()


def reset_during_an_upload(port):
    with socket.create_connection(("127.0.0.1", port), 60) as connection:
        connection.recv(4)
        connection.sendall(bytes(200_000))
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


async def test_a_reset_behind_data_is_no_clean_end(box, ends):
    """CW-2. It took a race, which about one try in ten lost."""
    async with await box.forward(8000) as forward:
        for _ in range(100):
            await asyncio.to_thread(reset_during_an_upload, forward.port)
            assert await ends() == "reset"


async def test_closing_a_forward_resets_both_ends(box, ends):
    """CW-3."""
    async with await box.forward(8000) as forward:
        reader, writer = await asyncio.open_connection("127.0.0.1", forward.port)
        assert await reader.readexactly(4) == b"half"
    with pytest.raises(ConnectionResetError):
        await reader.read()
    writer.close()
    assert await ends() == "reset"
