"""The client of the HTTP API."""

import contextlib
import functools
import io
import os
import ssl
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import IO, Any, BinaryIO, Self

from ._archive import Archive, Files, extract_archive
from ._connection import NodeConnections, NodeError, Request, Response, format_path
from ._directory import create_directory_atomically, create_file
from ._failover import Failover, T, Try
from ._part_file import PartFile
from ._transaction import Transaction, release_upload, stage_upload
from .errors import DeedError, create_error
from .mutations import Mutation, Upload
from .outcomes import Outcome, create_operation_id
from .parts import CommonPrefix, Part, PartInfo, decode_part, decode_part_info

_MAX_TRY_TIMEOUT_S = 3600


class Client:
    """A thread-safe client of the nodes of one pool.

    It uses the first of `urls`, and moves on to the next when a try fails. Each URL names one node.
    No try starts after `timeout_s`. Within a try, `try_timeout_s` bounds each wait, but not a
    transfer that makes progress. `token` defaults to DEED_TOKEN.
    """

    def __init__(
        self,
        urls: str | Iterable[str],
        *,
        token: str | None = None,
        ssl_context: ssl.SSLContext | None = None,
        timeout_s: float = 30,
        try_timeout_s: float = 10,
    ) -> None:
        token = (os.environ.get("DEED_TOKEN", "") if token is None else token).strip()
        if not (token.isascii() and token.isprintable()):
            raise ValueError("token must consist of printable ASCII characters")
        if not timeout_s > 0:
            raise ValueError(f"timeout_s is {timeout_s}; it must be positive")
        if not 0 < try_timeout_s <= _MAX_TRY_TIMEOUT_S:
            raise ValueError(
                f"try_timeout_s is {try_timeout_s}; the range is (0, {_MAX_TRY_TIMEOUT_S}]"
            )
        urls = [urls] if isinstance(urls, str) else list(urls)
        if not urls:
            raise ValueError("urls must contain at least one node URL")
        nodes = [NodeConnections(url, token, ssl_context) for url in urls]
        self._failover = Failover(nodes, timeout_s, try_timeout_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections."""
        for node in self._failover.nodes.values():
            node.close()

    def publish(
        self,
        namespace: str,
        name: str,
        files: Files,
        *,
        if_version: str | None = None,
        overwrite: bool = False,
        operation_id: str | None = None,
    ) -> Outcome:
        """Streams a part and binds its name; by default only if the name is absent."""
        operation_id = create_operation_id() if operation_id is None else operation_id
        headers = {"Idempotency-Key": operation_id}
        if if_version is not None:
            headers["If-Match"] = f'"{if_version}"'
        query = {"overwrite": "true" if overwrite else None}
        path = format_path(namespace, "parts", name)
        request = Request("PUT", path, query, headers, Archive(files))
        return self._request_outcome(request, namespace, operation_id)

    def commit(self, mutations: Iterable[Mutation], *, operation_id: str | None = None) -> Outcome:
        """Applies the mutations in order, all or none. Each try stages their files on its node."""
        operation_id = create_operation_id() if operation_id is None else operation_id
        transaction = Transaction(list(mutations), operation_id)
        return self._failover.mutate(
            transaction.run_try,
            operation_id,
            transaction.home_namespace,
            transaction.get_staging_url(),
        )

    def stage(self, files: Files) -> Upload:
        """Sends the files of a Put or a Clone ahead of its commit. Nothing is saved yet."""
        upload = Upload(Archive(files))
        return self._failover.call(lambda current: stage_upload(current, upload))

    def release(self, upload: Upload) -> None:
        """Frees an upload that will not be committed."""
        if upload.node_url is not None:
            release_upload(self._create_try(upload.node_url), upload)

    def wait_for_operation(self, home_namespace: str, operation_id: str) -> Outcome:
        request = Request("GET", format_path(home_namespace, "operations", operation_id))
        return self._request_outcome(request, home_namespace, operation_id)

    def abort_operation(self, home_namespace: str, operation_id: str) -> Outcome:
        """Refuses the operation unless it has an outcome. Returns Committed if it is too late."""
        request = Request("DELETE", format_path(home_namespace, "operations", operation_id))
        return self._request_outcome(request, home_namespace, operation_id)

    def resolve(self, namespace: str, name: str, *, version: str | None = None) -> Part:
        """Returns the current version of a part, or a retained `version`."""
        path = format_path(namespace, "parts", name)
        return decode_part(namespace, self._get_json(path, version=version))

    def list_namespaces(
        self, *, prefix: str = "", start_after: str = "", page_size: int = 1000
    ) -> Iterator[str]:
        """Yields every namespace that was ever written, in byte order."""
        query = {"prefix": prefix, "limit": page_size}
        while True:
            page = self._get_json("/v1/namespaces", start_after=start_after, **query)
            yield from page["namespaces"]
            if not page["truncated"]:
                return
            start_after = page["namespaces"][-1]

    def list_parts(
        self, namespace: str, *, prefix: str = "", start_after: str = "", page_size: int = 1000
    ) -> Iterator[PartInfo]:
        """Yields parts in byte order of their names. Each page shows one instant."""
        entries = self.list_entries(
            namespace, "", prefix=prefix, start_after=start_after, page_size=page_size
        )
        return (entry for entry in entries if isinstance(entry, PartInfo))

    def list_entries(
        self,
        namespace: str,
        delimiter: str,
        *,
        prefix: str = "",
        start_after: str = "",
        page_size: int = 1000,
    ) -> Iterator[PartInfo | CommonPrefix]:
        """Like `list_parts`, but groups the names that contain `delimiter` after `prefix`."""
        query = {"prefix": prefix, "limit": page_size, "delimiter": delimiter}
        while True:
            page = self._get_json(format_path(namespace, "parts"), start_after=start_after, **query)
            entries: list[PartInfo | CommonPrefix] = []
            entries += (decode_part_info(namespace, entry) for entry in page["parts"])
            entries += map(CommonPrefix, page.get("common_prefixes", ()))
            entries.sort(key=lambda entry: entry.name)
            yield from entries
            if not page["truncated"]:
                return
            start_after = entries[-1].name

    def read_file(self, part: PartInfo, path: str) -> bytes:
        return self._read(part, ("files", path), Response.read)

    def open_file(self, part: Part, path: str, *, buffer_bytes: int = 1 << 18) -> BinaryIO:
        """Returns a seekable file of that version. A request reads at least `buffer_bytes`."""
        if path not in part.files:
            raise create_error("not_found", f"part {part.name!r} has no file {path!r}")

        def read_range(offset: int, length: int) -> bytes:
            headers = {"Range": f"bytes={offset}-{offset + length - 1}"}
            return self._read(part, ("files", path), Response.read, headers)

        return io.BufferedReader(PartFile(part.files[path], read_range), buffer_bytes)

    def read_part(self, part: PartInfo) -> dict[str, bytes]:
        """Returns the content of each file, by path."""
        contents = {}

        @contextlib.contextmanager
        def open_output(path: str) -> Iterator[IO[bytes]]:
            output = io.BytesIO()
            yield output
            contents[path] = output.getvalue()

        self._read(part, ("archive",), lambda response: extract_archive(response, open_output))
        return contents

    def fetch(self, part: PartInfo, directory: str | os.PathLike[str]) -> None:
        """Streams all files into an absent or empty directory, which is complete or unchanged."""
        with create_directory_atomically(Path(directory).resolve()) as incomplete:
            open_output = functools.partial(create_file, incomplete)
            self._read(part, ("archive",), lambda response: extract_archive(response, open_output))

    def get_fleet(self) -> dict[str, Any]:
        """Describes the pool's nodes and its collector."""
        return self._get_json("/v1/fleet")

    def get_status(self) -> dict[str, Any]:
        """Describes the node that answers."""
        return self._get_json("/v1/status")

    def get_metrics(self) -> str:
        """Returns the Prometheus metrics of the node that answers."""
        request = Request("GET", "/metrics")
        return self._failover.call(lambda current: current.send(request, Response.read)).decode()

    def is_ready(self, url: str) -> bool:
        """Asks the node at one of the client's URLs, without retries."""
        try:
            self._create_try(url).send(Request("GET", "/healthz"), Response.read)
        except (NodeError, DeedError):
            return False
        return True

    def _create_try(self, url: str) -> Try:
        if url not in self._failover.nodes:
            raise ValueError(f"{url!r} is not among the client's URLs")
        return Try(self._failover.nodes[url], self._failover.try_timeout_s)

    def _request_outcome(self, request: Request, home_namespace: str, operation_id: str) -> Outcome:
        return self._failover.mutate(
            lambda current: current.request_json(request), operation_id, home_namespace
        )

    def _get_json(self, path: str, **query: Any) -> dict[str, Any]:
        request = Request("GET", path, query)
        return self._failover.call(lambda current: current.send(request, Response.read_json))

    def _read(
        self,
        part: PartInfo,
        segments: tuple[str, ...],
        read_body: Callable[[Response], T],
        headers: dict[str, str] | None = None,
    ) -> T:
        path = format_path(part.namespace, "parts", part.name, *segments)
        request = Request("GET", path, {"version": part.version}, headers or {})
        return self._failover.call(lambda current: current.send(request, read_body))
