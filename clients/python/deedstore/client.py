"""The client of the HTTP API."""

import contextlib
import dataclasses
import functools
import io
import operator
import os
import ssl
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import IO, Any, BinaryIO, Self

from ._archive import Archive, Files
from ._batch_read import BatchSequence
from ._connection import NodeConnections, NodeError, Request, format_path
from ._directory import create_directory_atomically, create_file
from ._download import FileDownload, OutputOpener, PartDownload, PartVersion
from ._failover import Failover, Try
from ._part_file import PartFile
from ._queries import ListQuery, resolve_part, resolve_parts
from ._replies import T, read_metrics
from ._transaction import Transaction, release_uploads, stage_archive
from ._view_calls import ViewCalls
from .changes import ChangePage, request_changes
from .errors import DeedError, create_error
from .mutations import Mutation, Put, Upload
from .open_upload import OpenUpload
from .operation_ids import create_transaction_id, get_first_name
from .outcomes import Outcome, Unresolved
from .parts import CommonPrefix, FileRange, Part, PartInfo
from .properties import Properties, decode_properties

_MAX_TRY_TIMEOUT_S = 3600


def _add_first_name(outcome: Outcome, first_name: str | None) -> Outcome:
    if isinstance(outcome, Unresolved):
        return dataclasses.replace(outcome, first_name=first_name)
    return outcome


class Client(ViewCalls):
    """A thread-safe client of the nodes of one pool.

    It uses the first of `urls`, and moves on to the next when a try fails. Each URL names one node.
    No try starts after `timeout_s`, plus the time in which a download made progress. Within a try,
    `try_timeout_s` bounds each wait, but not a transfer that makes progress. `token` defaults to
    DEED_TOKEN.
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
        attributes: Mapping[str, str | bytes] | None = None,
        ttl_ms: int | None = None,
        background: bool = False,
        operation_id: str | None = None,
    ) -> Outcome:
        """Streams a part and binds its name; by default only if the name is absent."""
        put = Put(
            namespace,
            name,
            files,
            if_version=if_version,
            overwrite=overwrite,
            attributes=attributes,
            ttl_ms=ttl_ms,
            background=background or None,
        )
        if attributes or ttl_ms is not None:  # Only a transaction has fields for them.
            return self.commit([put], operation_id=operation_id)
        operation_id = self.create_transaction_id([put]) if operation_id is None else operation_id
        headers = {"Idempotency-Key": operation_id}
        if if_version is not None:
            headers["If-Match"] = f'"{if_version}"'
        query = {
            "overwrite": "true" if overwrite else None,
            "background": "true" if background else None,
        }
        path = format_path(namespace, "parts", name)
        request = Request("PUT", path, query, headers, Archive(files))
        return self._request_outcome(request, namespace, operation_id, name)

    def create_transaction_id(self, mutations: Sequence[Mutation]) -> str:
        """Returns an aligned id for a commit of `mutations`."""
        return create_transaction_id(mutations)

    def commit(self, mutations: Iterable[Mutation], *, operation_id: str | None = None) -> Outcome:
        """Applies the mutations in order, all or none. Each try stages their files on its node."""
        mutations = list(mutations)
        operation_id = (
            self.create_transaction_id(mutations) if operation_id is None else operation_id
        )
        transaction = Transaction(mutations, operation_id)
        url = transaction.get_required_url()
        failover = self._failover if url is None else self._failover.limit_to_node(url)
        outcome = failover.mutate(
            transaction.run_try,
            operation_id,
            transaction.home_namespace,
            transaction.get_staging_url(),
        )
        transaction.release_abandoned_uploads()
        return _add_first_name(outcome, get_first_name(mutations))

    def stage(self, files: Files, *, namespace: str = "_") -> Upload:
        """Sends the files of a Put or a Clone ahead of its commit. Nothing is saved yet.

        A scoped token needs a `namespace` that it can write. The commit may be into any.
        """
        archive = Archive(files)

        def run_try(current: Try) -> Upload:
            upload_id = stage_archive(current, namespace, archive)
            return Upload(archive, current.node.url, upload_id, namespace)

        return self._failover.call(run_try)

    def open_upload(self, *, namespace: str = "_", node_url: str | None = None) -> OpenUpload:
        """Starts a part whose files are sent one by one, also at once and without known sizes.

        The open uploads of one transaction need the same `node_url`. See `stage` for `namespace`.
        """
        request = Request("POST", format_path(namespace, "open-uploads"))

        def run_try(current: Try) -> OpenUpload:
            upload_id: str = current.request_result(request, operator.itemgetter("upload_id"))
            return OpenUpload(self._failover, current.node.url, namespace, upload_id)

        failover = self._failover if node_url is None else self._failover.limit_to_node(node_url)
        return failover.call(run_try)

    def release(self, upload: Upload) -> None:
        """Frees an upload that will not be committed."""
        if upload.node_url and (upload_id := upload.take_upload_id(upload.node_url)):
            release_uploads(self._create_try(upload.node_url), upload.namespace, [upload_id])

    def wait_for_operation(
        self, home_namespace: str, operation_id: str, *, first_name: str | None = None
    ) -> Outcome:
        """Without `first_name`, the outcome for a reused id may be that of the other operation."""
        path = format_path(home_namespace, "operations", operation_id)
        request = Request("GET", path, {"first_name": first_name})
        return self._request_outcome(request, home_namespace, operation_id, first_name)

    def abort_operation(
        self, home_namespace: str, operation_id: str, *, first_name: str | None = None
    ) -> Outcome:
        """Refuses the operation unless it has an outcome. Returns Committed if it is too late."""
        path = format_path(home_namespace, "operations", operation_id)
        request = Request("DELETE", path, {"first_name": first_name})
        return self._request_outcome(request, home_namespace, operation_id, first_name)

    def resolve(
        self,
        namespace: str,
        name: str,
        *,
        version: str | None = None,
        revision: str | None = None,
        min_revision: str | None = None,
    ) -> Part:
        """Returns the current version of a part, a retained `version`, or that of a `revision`.

        With `min_revision`, the answer is from that revision or a later one, and is faster.
        """
        return self._failover.call(
            lambda current: resolve_part(current, namespace, name, version, revision, min_revision)
        )

    def get_properties(self, namespace: str) -> Properties:
        """Raises NotFoundError if the namespace has no properties, or is deleted."""
        return self._get_json(
            format_path(namespace, "properties"),
            lambda body: decode_properties(body) if body["namespace"] == namespace else None,
        )

    def list_namespaces(
        self,
        *,
        prefix: str = "",
        start_after: str = "",
        page_size: int = 1000,
        include_deleted: bool = False,
    ) -> Iterator[str]:
        """Yields every namespace that was ever written and is not deleted, in byte order."""
        query = ListQuery(prefix, start_after, page_size)
        while True:
            names, is_truncated = self._get_json(
                "/v1/namespaces",
                query.decode_namespaces,
                include_deleted="true" if include_deleted else None,
                **vars(query),
            )
            yield from names
            if not is_truncated:
                return
            query.start_after = names[-1]

    def resolve_parts(
        self,
        namespace: str,
        parts: Iterable[str | PartInfo],
        *,
        revision: str | None = None,
        min_revision: str | None = None,
    ) -> list[Part | None]:
        """Resolves names, or the versions of listed parts, up to 5,000 in each request.

        None is proven absence. The current versions of several names need not be of one instant.
        With a `revision`, pass only names.
        """
        if isinstance(parts, str):
            raise TypeError("parts must be an iterable of names, not one str")
        selectors = [
            (part, None) if isinstance(part, str) else (part.name, part.version) for part in parts
        ]
        resolved: list[Part | None] = []
        batch_size = 5000
        while batch := selectors[len(resolved) : len(resolved) + batch_size]:
            run_try = functools.partial(
                resolve_parts,
                namespace=namespace,
                selectors=batch,
                revision=revision,
                min_revision=min_revision,
            )
            try:
                resolved += self._failover.call(run_try)
            except DeedError as error:
                if error.code != "too_large" or len(batch) == 1:
                    raise
                batch_size = len(batch) // 2  # Only the node knows the sizes of the manifests.
        return resolved

    def get_revision(self, namespace: str) -> str:
        """Returns a token of the namespace's current instant, which several listings can share."""
        path = format_path(namespace, "parts")
        return self._get_json(path, lambda page: str(page["revision"]), limit=1)

    def list_parts(
        self,
        namespace: str,
        *,
        prefix: str = "",
        start_after: str = "",
        page_size: int = 1000,
        revision: str | None = None,
        min_revision: str | None = None,
        include_attributes: bool = False,
    ) -> Iterator[PartInfo]:
        """Yields the parts of one instant in byte order of their names.

        That instant is `revision`, or that of the first page. An iteration that outlasts the
        retention period may raise `expired`.
        """
        entries = self.list_entries(
            namespace,
            "",
            prefix=prefix,
            start_after=start_after,
            page_size=page_size,
            revision=revision,
            min_revision=min_revision,
            include_attributes=include_attributes,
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
        revision: str | None = None,
        min_revision: str | None = None,
        include_attributes: bool = False,
    ) -> Iterator[PartInfo | CommonPrefix]:
        """Like `list_parts`, but groups the names that contain `delimiter` after `prefix`."""
        query = ListQuery(
            prefix, start_after, page_size, delimiter, revision, min_revision=min_revision
        )
        query.include_attributes = "true" if include_attributes else None
        path = format_path(namespace, "parts")
        decode = functools.partial(query.decode_entries, namespace)
        while True:
            entries, is_truncated = self._get_json(path, decode, **vars(query))
            yield from entries
            if not is_truncated:
                return
            query.start_after = entries[-1].name

    def read_changes(
        self, namespace: str, after: str, *, wait_s: float = 0, include_attributes: bool = False
    ) -> ChangePage:
        """Returns the next transactions after a revision, and waits up to `wait_s` for the first.

        After `expired`, list the parts again, and continue from the revision of that listing.
        """
        if not wait_s >= 0:
            raise ValueError(f"wait_s is {wait_s}; it must not be negative")
        deadline = time.monotonic() + wait_s

        def run_try(current: Try) -> ChangePage:
            remaining_s = max(0, deadline - time.monotonic())
            return request_changes(current, namespace, after, remaining_s, include_attributes)

        while not (page := self._failover.call(run_try)).changes and time.monotonic() < deadline:
            after = page.revision
        return page

    def watch(
        self, namespace: str, after: str | None = None, *, include_attributes: bool = False
    ) -> Iterator[ChangePage]:
        """Yields pages of changes without end, by default from the instant of this call."""

        def iterate_pages(revision: str) -> Iterator[ChangePage]:
            while True:
                page = self.read_changes(
                    namespace, revision, wait_s=float("inf"), include_attributes=include_attributes
                )
                yield page
                revision = page.revision

        return iterate_pages(self.get_revision(namespace) if after is None else after)

    def read_file(self, part: PartInfo, path: str) -> bytes:
        return self._read_range(part, path)

    def read_parts(
        self, parts: Iterable[PartInfo], ranges: Iterable[str | FileRange]
    ) -> list[list[bytes]]:
        """Returns the same `ranges` of each part. A path stands for its whole file.

        Ranges in one stored object share store requests, so this is far faster than a call for
        each small part.
        """
        if isinstance(ranges, str):
            raise TypeError(f"ranges is the string {ranges!r}; pass a list of paths or FileRanges")
        shared_ranges = list(ranges)
        return self.read_ranges((part, shared_ranges) for part in parts)

    def read_ranges(
        self, reads: Iterable[tuple[PartInfo, Sequence[str | FileRange]]]
    ) -> list[list[bytes]]:
        """Like `read_parts`, with other ranges for each part."""
        return self._failover.call(BatchSequence(reads).run_try)

    def open_file(self, part: Part, path: str, *, buffer_bytes: int = 1 << 18) -> BinaryIO:
        """Returns a seekable file of that version. A request reads at least `buffer_bytes`."""
        if path not in part.files:
            raise create_error("not_found", f"part {part.name!r} has no file {path!r}")

        def read_range(offset: int, length: int) -> bytes:
            return self._read_range(part, path, offset=offset, end_offset=offset + length)

        return io.BufferedReader(PartFile(part.files[path], read_range), buffer_bytes)

    def read_part(self, part: PartInfo) -> dict[str, bytes]:
        """Returns the content of each file, by path."""
        contents = {}

        @contextlib.contextmanager
        def open_output(path: str) -> Iterator[IO[bytes]]:
            output = io.BytesIO()
            yield output
            contents[path] = output.getvalue()

        self._download_part(part, open_output)
        return contents

    def fetch(self, part: PartInfo, directory: str | os.PathLike[str]) -> None:
        """Streams all files into an absent or empty directory, which is complete or unchanged."""
        with create_directory_atomically(Path(directory).resolve()) as incomplete:
            open_output = functools.partial(create_file, incomplete)
            self._download_part(part, open_output)

    def get_fleet(self) -> dict[str, Any]:
        """Describes the pool's nodes and its collector."""
        return self._get_json("/v1/fleet", lambda body: dict(body) if "members" in body else None)

    def get_status(self) -> dict[str, Any]:
        """Describes the node that answers."""
        return self._get_json(
            "/v1/status", lambda body: dict(body) if "server_id" in body else None
        )

    def get_metrics(self) -> str:
        """Returns the Prometheus metrics of the node that answers."""
        request = Request("GET", "/metrics")
        return self._failover.call(lambda current: current.send(request, read_metrics))

    def is_ready(self, url: str) -> bool:
        """Asks the node at one of the client's URLs, without retries."""
        try:
            request = Request("GET", "/healthz")
            return self._create_try(url).request_result(
                request, lambda body: bool(body["status"] == "ready")
            )
        except (NodeError, DeedError):
            return False

    def _create_try(self, url: str) -> Try:
        if url not in self._failover.nodes:
            raise ValueError(f"{url!r} is not among the client's URLs")
        return Try(self._failover.nodes[url], self._failover.try_timeout_s)

    def _request_outcome(
        self, request: Request, home_namespace: str, operation_id: str, first_name: str | None
    ) -> Outcome:
        outcome = self._failover.mutate(
            lambda current: current.request_outcome(request, operation_id, home_namespace),
            operation_id,
            home_namespace,
        )
        return _add_first_name(outcome, first_name)

    def _get_json(self, path: str, decode: Callable[[Any], T | None], **query: Any) -> T:
        request = Request("GET", path, query)
        return self._failover.call(lambda current: current.request_result(request, decode))

    def _read_range(self, part: PartInfo, path: str, **offsets: int) -> bytes:
        output = io.BytesIO()
        self._failover.call(FileDownload(PartVersion(part), path, output, **offsets).run_try)
        return output.getvalue()

    def _download_part(self, part: PartInfo, open_output: OutputOpener) -> None:
        with contextlib.closing(PartDownload(part, open_output)) as download:
            self._failover.call(download.run_try)
