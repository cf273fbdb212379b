"""The bound on the time that a command may lose."""

from __future__ import annotations

import math
import numbers

from ._wire import Message
from .errors import Invalid
from .types import LossBound

#: Thirty years. Any longer bound means the same, and might not fit its field.
_LONGEST = 1e9


def _is_number(value: object) -> bool:
    return isinstance(value, numbers.Real) and not isinstance(value, bool)


def encode_bound(max_lost: float | LossBound | None) -> Message:
    """Returns the fields of an ExecRequest."""
    if max_lost is None:
        return {}
    bound = max_lost if isinstance(max_lost, LossBound) else LossBound(max_lost)
    if not (_is_number(bound.seconds) and 0 <= bound.seconds < math.inf):
        raise Invalid(f"max_lost is a number of seconds, from zero on, and not {bound.seconds!r:.80}; None is no bound")
    if not (_is_number(bound.share) and 0 <= bound.share <= 1):
        raise Invalid(f"the share of max_lost is a number from 0 to 1, and not {bound.share!r:.80}")
    return {"maxLostUs": round(float(min(bound.seconds, _LONGEST)) * 1e6), "maxLostShare": float(bound.share)}


def has_bound(report: Message) -> bool:
    """Reports whether the host that sent a Started or an Exit has applied a bound."""
    return "maxLostMicros" in report.get("stalled", {})
