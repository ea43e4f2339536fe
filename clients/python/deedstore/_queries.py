"""Resolves and listings, with the checks that a reply answers them."""

import itertools
import json
from dataclasses import dataclass
from typing import Any, Literal

from ._connection import Request, format_path
from ._failover import Try
from .parts import CommonPrefix, Part, PartInfo, decode_part, decode_part_info


def resolve_part(
    current: Try,
    namespace: str,
    name: str,
    version: str | None,
    revision: str | None = None,
    min_revision: str | None = None,
) -> Part:
    def decode_reply(body: Any) -> Part | None:
        is_same_name = (body["namespace"], body["name"]) == (namespace, name)
        is_answer = is_same_name and version in (None, body["version"])
        return decode_part(namespace, body) if is_answer else None

    request = Request(
        "GET",
        format_path(namespace, "parts", name),
        {"version": version, "revision": revision, "min_revision": min_revision},
    )
    return current.request_result(request, decode_reply)


def resolve_parts(
    current: Try,
    namespace: str,
    selectors: list[tuple[str, str | None]],
    revision: str | None,
    min_revision: str | None,
) -> list[Part | None]:
    def is_answer(selector: tuple[str, str | None], body: Any) -> bool:
        name, version = selector
        return body is None or (
            (body["namespace"], body["name"]) == (namespace, name)
            and version in (None, body["version"])
        )

    def decode_reply(body: Any) -> list[Part | None] | None:
        parts = body["parts"]
        if len(parts) != len(selectors) or not all(map(is_answer, selectors, parts)):
            return None
        return [None if part is None else decode_part(namespace, part) for part in parts]

    entries = [{"name": name, "version": version} for name, version in selectors]
    body = json.dumps({"parts": entries}).encode()
    request = Request(
        "POST",
        format_path(namespace, "resolves"),
        {"revision": revision, "min_revision": min_revision},
        body=body,
    )
    return current.request_result(request, decode_reply)


@dataclass
class ListQuery:
    """The query parameters of one page. The decoders return its entries and `truncated`.

    An accepted page of parts sets `revision`, so that the following pages show the same instant.
    """

    prefix: str
    start_after: str
    limit: int
    delimiter: str | None = None
    revision: str | None = None
    include_attributes: Literal["true"] | None = None
    min_revision: str | None = None

    def decode_namespaces(self, page: Any) -> tuple[list[str], bool] | None:
        names = page["namespaces"]
        return (names, page["truncated"]) if self._matches_page(names, page) else None

    def decode_entries(
        self, namespace: str, page: Any
    ) -> tuple[list[PartInfo | CommonPrefix], bool] | None:
        entries: list[PartInfo | CommonPrefix] = []
        entries += (
            decode_part_info(namespace, entry, bool(self.include_attributes))
            for entry in page["parts"]
        )
        suffixes = (entry.name.removeprefix(self.prefix) for entry in entries)
        if self.delimiter and any(self.delimiter in suffix for suffix in suffixes):
            return None
        entries += map(CommonPrefix, page.get("common_prefixes", ()))
        entries.sort(key=lambda entry: entry.name)
        names = [entry.name for entry in entries]
        if self.revision not in (None, page["revision"]) or not self._matches_page(names, page):
            return None
        self.revision, self.min_revision = page["revision"], None
        return entries, page["truncated"]

    def _matches_page(self, names: list[str], page: Any) -> bool:
        return (
            (bool(names) or not page["truncated"])
            and all(name.startswith(self.prefix) for name in names)
            and all(left < right for left, right in itertools.pairwise([self.start_after, *names]))
        )
