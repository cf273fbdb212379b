"""What a canonical terminal has of unread input is read the same after a capture."""

import pytest

from .rig import begin, control, expect, finish

pytestmark = pytest.mark.known  # they wait for the kernel by sleeping

#: LINES is five bytes short of what the line discipline holds.
UNREAD = """import select, termios
master, slave = os.openpty(); modes = termios.tcgetattr(slave); modes[3] &= ~termios.ECHO
LINES, EXTPROC, reads = b"123456789\\n" * 409, 0o200000, []
{mode}
termios.tcsetattr(slave, termios.TCSANOW, modes); typed = {typed}
assert os.write(master, typed) == len(typed); time.sleep(1)
midway()
while select.select([slave], [], [], 1)[0]: reads.append(os.read(slave, 9999))
text = b"".join(reads); print({answer})"""


def case(*values, name):
    return pytest.param(*values, id=name)


def same_after_a_snapshot(yard, want, **parts):
    program = UNREAD.format(**parts)
    with yard.create("base") as box:
        control(finish(box, begin(box, program)), want)
    with yard.create("base") as box:
        command = begin(box, program)
        box.snapshot().delete()
        expect("after a snapshot", finish(box, command), want)


@pytest.mark.parametrize(
    "word",
    [
        case("abc", name="before the edge"),
        case("abcd", name="at the edge"),
        case("abcde", name="behind the edge"),
    ],
)
def test_an_end_of_file_behind_a_literal_return_ends_its_line(yard, word):
    mode, typed = "modes[0] &= ~termios.ICRNL", rf'LINES + b"{word}\r\4"'
    same_after_a_snapshot(yard, f"{4091 + len(word)} bytes", mode=mode, typed=typed, answer='len(text), "bytes"')


@pytest.mark.parametrize(
    "lines",
    [
        case(300, name="300"),
        case(400, name="400"),
        case(1100, name="1100"),
    ],
)
def test_lines_that_end_in_veol_are_read_as_they_were_typed(yard, lines):
    mode, typed = 'modes[6][termios.VEOL] = b";"', f'b"123456789;" * {lines}'
    answer = 'len(text), "bytes,", reads.count(b""), "ends of file"'
    same_after_a_snapshot(yard, f"{10 * lines} bytes, 0 ends of file", mode=mode, typed=typed, answer=answer)


@pytest.mark.parametrize("lines", [case(0, name="first"), case(410, name="far behind")])
def test_a_key_behind_a_literal_next_stays_literal(yard, lines):
    typed = rf'b"123456789\n" * {lines} + b"a\x16\x7fb\n"'
    same_after_a_snapshot(yard, r"b'a\x7fb\n'", mode="", typed=typed, answer="reads[-1]")


@pytest.mark.parametrize(
    ("mode", "typed"),
    [
        case("", r"abc\n", name="plain"),
        case("modes[3] |= EXTPROC", "abc", name="EXTPROC"),
    ],
)
def test_unread_input_gains_no_byte(yard, mode, typed):
    same_after_a_snapshot(yard, f"b'{typed}'", mode=mode, typed=f"b'{typed}'", answer="text")


@pytest.mark.parametrize(
    "mode",
    [case("", name="plain"), case("modes[0] |= termios.PARMRK", name="PARMRK")],
)
def test_unread_returns_all_become_newlines(yard, mode):
    answer = r'text.count(b"\n"), "of", len(text)'
    same_after_a_snapshot(yard, "5000 of 5000", mode=mode, typed=r'b"\r" * 5000', answer=answer)


@pytest.mark.bug("GT-5", "after a snapshot: 4[01]\\d\\d bytes")
def test_a_line_that_is_too_long_for_a_canonical_read_is_whole_for_a_raw_one(yard):
    program = """import select, termios, tty
master, slave = os.openpty(); modes = termios.tcgetattr(slave); modes[3] &= ~termios.ECHO
termios.tcsetattr(slave, termios.TCSANOW, modes); os.write(master, b"short\\n" + b"x" * 6000); time.sleep(1); got = b""
midway(); tty.setraw(slave, termios.TCSANOW)
while select.select([slave], [], [], 1)[0]: got += os.read(slave, 9999)
print(len(got), "bytes")"""
    with yard.create("base") as box:
        control(finish(box, begin(box, program)), "6006 bytes")
    with yard.create("base") as box:
        command = begin(box, program)
        box.snapshot().delete()
        expect("after a snapshot", finish(box, command), "6006 bytes")
