"""Takes time from a command by a pause, which interrupts only a command that has a bound."""

import contextlib
import time

from bugs.rig import repeating

from forkyard import Client, ForkyardError

#: It fails if it has been held up, as a test with a timer would, or if it finds the traces of an earlier attempt.
TIMED = (
    "echo ran >>/tmp/runs; until [ -s /tmp/go ]; do sleep 0.05; done; "
    '[ "$(cat /tmp/go /tmp/runs | xargs)" = "prompt ran" ]'
)


def pause(box):
    """The pause is over a second, and over a tenth of the time that a command has had unless that is 15 s."""
    box.pause(hold=True)
    time.sleep(1.5)
    box.resume()


@contextlib.contextmanager
def preempting(times, labels=None, fault=pause):
    """Deals the fault to the first so many sandboxes that run TIMED. Yields the ids of all that have run it."""
    seen = []

    def look():
        time.sleep(0.05)
        for info in yard.sandboxes(labels=labels):
            box = yard.sandbox(info.id)
            with contextlib.suppress(ForkyardError):  # it has yet to begin, or has gone
                if box.id not in seen and box.stat("/tmp/runs"):
                    seen.append(box.id)
                    if len(seen) <= times:
                        fault(box)
                    box.write("/tmp/go", "late\n" if len(seen) <= times else "prompt\n")

    with Client() as yard, repeating(look):
        yield seen
