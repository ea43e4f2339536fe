"""HTTP clients of the API and of the gateway, and deterministic file contents."""

import asyncio
import functools
import hashlib
import hmac
import json
import random
import tarfile
import time
from urllib.parse import quote, urlencode

from _deployment import GATEWAY_CREDENTIALS
from cluster import API_PORT, GATEWAY_PORT, get_tls_context


@functools.lru_cache(maxsize=2048)
def generate_piece(seed, size):
    return random.Random(seed).randbytes(size)


def get_content(pieces):
    return b"".join(generate_piece(*piece) for piece in pieces)


def get_size(pieces):
    return sum(size for _, size in pieces)


def build_tar(files):
    blocks = []
    for path, pieces in files.items():
        member = tarfile.TarInfo(path)
        member.size = get_size(pieces)
        blocks += [
            member.tobuf(tarfile.USTAR_FORMAT),
            get_content(pieces),
            bytes(-member.size % 512),
        ]
    return b"".join(blocks) + bytes(1024)


def get_path(namespace, *segments):
    return "/v1/namespaces/" + "/".join(quote(text, safe="") for text in (namespace, *segments))


class Reply:
    """`status` is 0 after a connection error or a timeout."""

    def __init__(self, node, start, status=0, headers=None, body=b""):
        self.node, self.start, self.end, self.status, self.headers, self.body = (
            node,
            start,
            time.time(),
            status,
            headers or {},
            body,
        )

    @functools.cached_property
    def json(self):
        try:
            return json.loads(self.body)
        except ValueError:
            return {}

    def get_summary(self):
        return self.node, round(self.start, 3), round(self.end, 3), self.status

    def __repr__(self):
        return f"<n{self.node} {self.start:.3f}..{self.end:.3f} {self.status} {self.body[:500]!r}>"


class Client:
    def __init__(self, observe_reply):
        self.idle_connections, self.observe_reply = {}, observe_reply

    async def send_raw(self, node, port, method, target, body, headers, timeout_s):
        start, writer, idle = time.time(), None, self.idle_connections.setdefault(port, [])
        try:
            async with asyncio.timeout(timeout_s):
                while idle and idle[-1][0].at_eof():
                    idle.pop()[1].close()
                reader, writer = (
                    idle.pop()
                    if idle
                    else await asyncio.open_connection(
                        "127.0.0.1", port, limit=1 << 20, ssl=get_tls_context()
                    )
                )
                lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
                lines += f"Content-Length: {len(body)}\r\n"
                writer.write(f"{method} {target} HTTP/1.1\r\n{lines}\r\n".encode() + body)
                head = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
                fields = {
                    name.lower(): value
                    for name, _, value in (line.partition(": ") for line in head[1:-2])
                }
                content = await reader.readexactly(
                    int(fields.get("content-length", 0)) if method != "HEAD" else 0
                )
        except (OSError, asyncio.IncompleteReadError, TimeoutError):
            if writer:
                writer.transport.abort()
            await asyncio.sleep(0.02)
            reply = Reply(node, start)
        else:
            writer.close() if fields.get("connection") == "close" else idle.append((reader, writer))
            reply = Reply(node, start, int(head[0][9:12]), fields, content)
        self.observe_reply(method, target, reply)
        return reply

    async def send_request(
        self, node, method, path, body=b"", headers=None, timeout_s=3, disconnect_s=None, **query
    ):
        query = {name: value for name, value in query.items() if value is not None}
        query.setdefault("timeout_ms", int(timeout_s * 1000))
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        return await self.send_raw(
            node,
            API_PORT + node,
            method,
            f"{path}?{urlencode(query)}",
            body,
            {"Host": "localhost", **(headers or {})},
            disconnect_s or timeout_s + 0.7,
        )

    async def send_s3_request(
        self, node, method, path, body=b"", headers=None, query=None, timeout_s=4
    ):
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {
            "host": f"127.0.0.1:{GATEWAY_PORT + node}",
            "x-amz-date": timestamp,
            "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
            **(headers or {}),
        }
        query_text = "&".join(
            f"{name}={quote(value, safe='')}" for name, value in sorted((query or {}).items())
        )
        names, scope = sorted(headers), f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        request = "\n".join(
            [
                method,
                quote(path),
                query_text,
                *(f"{name}:{headers[name]}" for name in names),
                "",
                ";".join(names),
                "UNSIGNED-PAYLOAD",
            ]
        )
        digest = f"AWS4{GATEWAY_CREDENTIALS[1]}".encode()
        for text in (
            *scope.split("/"),
            f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}",
        ):
            digest = hmac.digest(digest, text.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={GATEWAY_CREDENTIALS[0]}/{scope}, "
            f"SignedHeaders={';'.join(names)}, Signature={digest.hex()}"
        )
        return await self.send_raw(
            node,
            GATEWAY_PORT + node,
            method,
            quote(path) + (f"?{query_text}" if query_text else ""),
            body,
            headers,
            timeout_s,
        )
