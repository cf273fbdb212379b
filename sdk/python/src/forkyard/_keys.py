"""The idempotency keys that callers choose."""

from __future__ import annotations

import hashlib
import json

from ._transport import new_key
from .errors import Invalid


def key_or_new(key: str | None) -> str:
    if key is None:
        return new_key()
    if not isinstance(key, str) or not 0 < len(key.encode()) <= 128:
        raise Invalid("a key is text of 1 to 128 bytes")
    return key


def derived_key(*parts: object) -> str:
    return hashlib.sha256(json.dumps(parts, sort_keys=True).encode()).hexdigest()
