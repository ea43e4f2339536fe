"""HTTP requests to one node, on keep-alive connections."""

import contextlib
import http.client
import os
import select
import socket
import ssl
import threading
import urllib.parse
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Protocol

from .errors import create_error

_MAX_IDLE_CONNECTION_COUNT = 64
# The node answers when its own timeout ends. A node that is silent for this much longer has failed.
_RESPONSE_MARGIN_S = 2.0
# The wait for a response starts when the kernel has the last byte, so it must hold few unsent ones.
_MAX_UNSENT_BYTES = 1 << 17


class NodeError(Exception):
    """A try got no valid response. It may have taken effect."""


class ConnectError(NodeError):
    """The request was not sent."""


class Body(Protocol):
    def __len__(self) -> int: ...
    def __iter__(self) -> Iterator[bytes | memoryview]: ...


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    query: Mapping[str, str | int | None] = field(default_factory=dict)
    headers: Mapping[str, str] = field(default_factory=dict)
    body: bytes | Body | Iterator[bytes | bytearray | memoryview] = b""
    """An iterator is sent in chunks."""


def format_path(namespace: str, *segments: str) -> str:
    encoded = (urllib.parse.quote(segment, safe="") for segment in (namespace, *segments))
    return "/v1/namespaces/" + "/".join(encoded)


def _encode_chunks(pieces: Iterator[bytes | bytearray | memoryview]) -> Iterator[bytes]:
    for piece in pieces:
        if size := memoryview(piece).nbytes:  # An empty chunk would end the body.
            yield b"%x\r\n%b\r\n" % (size, piece)
    yield b"0\r\n\r\n"


@contextlib.contextmanager
def _convert_socket_errors(error_type: type[NodeError] = NodeError) -> Iterator[None]:
    """Separates the failures of a node from those of local files, which must not be retried."""
    try:
        yield
    except ssl.SSLCertVerificationError as error:
        raise create_error("misconfigured", f"{error}; check the URL and ssl_context") from error
    except (OSError, http.client.HTTPException) as error:
        raise error_type(f"{type(error).__name__}: {error}") from error


class Response:
    def __init__(self, response: http.client.HTTPResponse) -> None:
        self._response = response
        self.status = response.status
        self.received_bytes = 0

    def get_header(self, name: str) -> str | None:
        return self._response.getheader(name)

    def read_all(self) -> bytes:
        with _convert_socket_errors():
            return self._response.read()

    def read(self, size: int) -> bytes:
        """Returns 1 to `size` bytes, or none at the end. A reset loses none that have arrived."""
        with _convert_socket_errors():
            # Only read() marks the response as complete, which lets the connection be reused.
            content = self._response.read1(size) or self._response.read()
        self.received_bytes += len(content)
        return content


class NodeConnections:
    """The connections to one node. Thread-safe."""

    def __init__(self, url: str, token: str | None, ssl_context: ssl.SSLContext | None) -> None:
        parts = urllib.parse.urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/"):
            raise ValueError(f"node URL {url!r} must be http(s)://HOST[:PORT]")
        is_tls = parts.scheme == "https"
        if ssl_context and not is_tls:
            raise ValueError(f"ssl_context is set, so node URL {url!r} must start with https://")
        self.url = url
        self.is_degraded = False
        """Whether the latest response said that the node is far slower than its peers."""
        self._address = (parts.hostname, parts.port or (443 if is_tls else 80))
        self._ssl_context = (ssl_context or ssl.create_default_context()) if is_tls else None
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._idle: list[http.client.HTTPConnection] = []
        self._process_id = os.getpid()
        self._lock = threading.Lock()

    def close(self) -> None:
        self._reset_after_fork()
        with self._lock:
            while self._idle:
                self._idle.pop().close()

    @contextlib.contextmanager
    def send(self, request: Request, timeout_s: float) -> Iterator[Response]:
        """Yields the response. `timeout_s` bounds each wait, and not a transfer that progresses."""
        connection = self._take_connection()
        try:
            if not connection.sock:
                connection.timeout = timeout_s
                with _convert_socket_errors(ConnectError):
                    connection.connect()
                    if option := getattr(socket, "TCP_NOTSENT_LOWAT", None):  # Not on Windows.
                        connection.sock.setsockopt(socket.IPPROTO_TCP, option, _MAX_UNSENT_BYTES)
            connection.sock.settimeout(timeout_s + _RESPONSE_MARGIN_S)
            is_sent = self._write_request(connection, request, timeout_s)
            with _convert_socket_errors():
                response = connection.getresponse()
            self.is_degraded = response.getheader("Deed-Degraded") is not None
            with response:
                yield Response(response)
                is_reusable = is_sent and response.isclosed() and not response.will_close
        except BaseException as error:
            connection.close()
            if isinstance(error.__cause__, TimeoutError):
                self.close()  # A NAT gateway may have dropped the idle connections silently too.
            raise
        with self._lock:
            if is_reusable and len(self._idle) < _MAX_IDLE_CONNECTION_COUNT:
                self._idle.append(connection)
            else:
                connection.close()

    def _reset_after_fork(self) -> None:
        """A child must use neither its parent's sockets, nor a lock that another thread held."""
        if self._process_id != os.getpid():
            self._idle, self._lock, self._process_id = [], threading.Lock(), os.getpid()

    def _take_connection(self) -> http.client.HTTPConnection:
        self._reset_after_fork()
        with self._lock:
            while self._idle:
                connection = self._idle.pop()
                poller = select.poll()
                poller.register(connection.sock, select.POLLIN)
                if not poller.poll(0):  # An idle socket is readable once the node has closed it.
                    return connection
                connection.close()
        if self._ssl_context:
            return http.client.HTTPSConnection(*self._address, context=self._ssl_context)
        return http.client.HTTPConnection(*self._address)

    def _write_request(
        self, connection: http.client.HTTPConnection, request: Request, timeout_s: float
    ) -> bool:
        """Returns False if the node closed the connection first; its response may say why."""
        query = {name: value for name, value in request.query.items() if value is not None}
        if request.path.startswith("/v1/"):
            query.setdefault("timeout_ms", round(timeout_s * 1000))
        target = f"{request.path}?{urllib.parse.urlencode(query)}" if query else request.path
        connection.putrequest(request.method, target)
        headers = {**self._headers, **request.headers}
        pieces: Iterable[bytes | memoryview]
        if isinstance(request.body, Iterator):
            headers["Transfer-Encoding"] = "chunked"
            pieces = _encode_chunks(request.body)
        else:
            headers["Content-Length"] = str(len(request.body))
            pieces = [request.body] if isinstance(request.body, bytes) else request.body
        for name, value in headers.items():
            connection.putheader(name, value)
        with _convert_socket_errors():
            connection.endheaders()
        for piece in pieces:
            with _convert_socket_errors():
                try:
                    # The timeout of sendall would bound the whole piece instead of each wait.
                    unsent = memoryview(piece)
                    while unsent:
                        unsent = unsent[connection.sock.send(unsent) :]
                except (ConnectionError, ssl.SSLEOFError):
                    return False
        return True
