"""Files that new sandboxes take from other snapshots, with no copy."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, Protocol

from ._wire import Message, present
from .errors import Invalid, NotFound
from .types import Image


class _HasId(Protocol):
    @property
    def id(self) -> str: ...


#: A snapshot or its id, or an `Image`.
Source = _HasId | str | Image
#: By the path that each is to have. A pair also gives the path within the source.
Grafts = Mapping[str, Source | tuple[Source, str]]


def encode_grafts(files: Grafts | None, mounts: Grafts | None, container: str | None = None) -> list[Message] | None:
    grafts: list[Message] = []
    for given, usual_path in (files, ""), (mounts, "/"):
        for path, value in (given or {}).items():
            source, source_path = value if isinstance(value, tuple) else (value, usual_path)
            name = source.name if isinstance(source, Image) else getattr(source, "id", source)
            if not isinstance(name, str):
                raise Invalid(f"{path} must come from a snapshot or an image, not from {type(source).__name__}")
            kind = "image" if isinstance(source, Image) else "snapshot"
            grafts.append({"path": path, kind: name, "sourcePath": source_path} | present(container=container))
    return grafts or None


def digests_of(files: Grafts | None, mounts: Grafts | None, *more: Source) -> dict[str, str] | None:
    """Returns ForkRequest.digests."""
    given = [*(files or {}).values(), *(mounts or {}).values(), *more]
    sources: list[Any] = [value[0] if isinstance(value, tuple) else value for value in given]
    handles = (getattr(source, "_inner", source) for source in sources)
    digests = {handle.id: handle._digest for handle in handles if getattr(handle, "_digest", "")}
    for image in (source for source in sources if isinstance(source, Image)):
        if digests.setdefault(f"image {image.name}", image.digest) != image.digest:
            raise NotFound(f"the image {image.name} has been replaced since one of its two handles was made")
    return digests or None
