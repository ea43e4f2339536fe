"""Uploads whose files are sent one request each, so that their sizes need not be known."""

import functools
import json
import threading
from collections.abc import Iterable, Iterator
from typing import BinaryIO, Self

from ._archive import BUFFER_TYPES, PIECE_BYTES, check_path
from ._connection import NodeError, Request, format_path
from ._failover import Failover, Try
from ._replies import ProxyRejectionError
from ._transaction import release_uploads
from .errors import InvalidRequestError, UnavailableError
from .mutations import Upload

Buffer = bytes | bytearray | memoryview


def _iterate_pieces(content: BinaryIO | Iterable[Buffer]) -> Iterator[Buffer]:
    if hasattr(content, "read"):  # A file would iterate over its lines.
        return iter(functools.partial(content.read, PIECE_BYTES), b"")
    return iter(content)


class OpenUpload:
    """The files of one part, which only the node at `node_url` has. Thread-safe.

    The end of a `with` block releases it, unless `finish` has succeeded.
    """

    def __init__(self, failover: Failover, node_url: str, namespace: str, upload_id: str) -> None:
        self.node_url = node_url
        self._failover = failover.limit_to_node(node_url)
        self._namespace = namespace
        self._upload_id = upload_id
        self._is_finished = False
        self._lock = threading.Lock()
        self._put_count = 0
        self._put_numbers: dict[str, int] = {}  # Of the latest try of each path.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        if not self._is_finished:
            self.release()

    def write_file(self, path: str, content: Buffer | BinaryIO | Iterable[Buffer]) -> int:
        """Adds or replaces a file, and returns its size.

        A binary file or an iterable is read once, so its request is not retried. After an error,
        `finish` fails until the file is written again, unless the node has all its bytes.
        """
        check_path(path)
        if isinstance(content, str):
            raise TypeError(f"the content of {path!r} must be binary, not str")
        target = format_path(self._namespace, "uploads", self._upload_id, "files", path)
        body: bytes | Iterator[Buffer]
        body = bytes(content) if isinstance(content, BUFFER_TYPES) else _iterate_pieces(content)

        def send_file(current: Try) -> int:
            with self._lock:
                self._put_count += 1
                is_new_path = path not in self._put_numbers
                put_number = self._put_numbers[path] = self._put_count
            request = Request("PUT", target, {"put_number": put_number}, body=body)
            try:
                return current.request_result(request, lambda reply: int(reply["size"]))
            except InvalidRequestError as error:
                if error.code != "invalid_argument" or isinstance(error, ProxyRejectionError):
                    raise
                with self._lock:  # A path that the part cannot have must not block `finish`.
                    if is_new_path and self._put_numbers.get(path) == put_number:
                        del self._put_numbers[path]
                raise

        if isinstance(body, bytes):
            return self._failover.call(send_file)
        try:
            return send_file(self._create_try())
        except NodeError as error:
            raise UnavailableError("unavailable", f"{self.node_url}: {error}") from error

    def finish(self) -> Upload:
        """Returns the `files` of one Put or Clone, whose commit goes only to `node_url`."""
        with self._lock:
            body = json.dumps({"put_numbers": list(self._put_numbers.values())}).encode()
        target = format_path(self._namespace, "uploads", self._upload_id)
        request = Request("POST", target, body=body)
        self._failover.call(lambda current: current.request_result(request, dict))
        self._is_finished = True
        return Upload(None, self.node_url, self._upload_id, self._namespace)

    def release(self) -> None:
        """Frees the files, which will not be committed."""
        release_uploads(self._create_try(), self._namespace, [self._upload_id])

    def _create_try(self) -> Try:
        return Try(self._failover.nodes[self.node_url], self._failover.try_timeout_s)
