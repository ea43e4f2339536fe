"""Checks that a reply answers its request. A proxy may replace a reply or alter a request."""

import contextlib
import json
from collections.abc import Callable
from typing import Any, TypeVar

from ._connection import NodeError, Response
from .errors import InvalidRequestError, create_error
from .outcomes import Outcome, decode_outcome

T = TypeVar("T")

_OUTCOME_NAMES = {200: "committed", 412: "refused", 503: "unresolved", 504: "unresolved"}
_ERROR_CODES = {
    400: ("invalid_argument",),
    401: ("permission_denied",),
    403: ("permission_denied",),
    404: ("not_found",),
    405: ("invalid_argument",),
    410: ("expired",),
    412: ("precondition_failed",),
    413: ("too_large",),
    422: ("operation_id_reused",),
    503: (
        "overloaded",
        "unavailable",
        "permission_denied",
        "misconfigured",
        "corrupt",
        "unsupported_format",
    ),
}
# What decoding raises for JSON of another shape.
_DECODING_ERRORS = (AttributeError, LookupError, TypeError, ValueError)


class ReplyMismatchError(NodeError):
    def __init__(self, description: str) -> None:
        super().__init__(f"the reply does not answer the request: {description}")


class ProxyRejectionError(InvalidRequestError):
    """A retry is pointless, but only a node could prove that the request had no effect."""


def _decode_error(status: int, content: bytes, operation_id: str | None = None) -> Exception:
    with contextlib.suppress(*_DECODING_ERRORS):
        body = json.loads(content)
        if body["error"] in _ERROR_CODES[status]:
            error = create_error(body["error"], body["message"])
            # Proxies send 503 too, also after they have forwarded a mutation.
            if status == 503 and operation_id not in (None, body.get("operation_id")):
                return error if error.code == "overloaded" else NodeError(str(error))
            return error
    description = f"HTTP status {status} with the body {content[:200]!r}"
    if status in (414, 431):  # These reject the head of a request, so no handler has run.
        return create_error("invalid_argument", description)
    if status in (400, 413):
        return ProxyRejectionError("invalid_argument", description)
    return ReplyMismatchError(description)


def read_error(response: Response) -> Exception:
    """Returns the exception for a response that is not the expected result."""
    return _decode_error(response.status, response.read_all())


def read_result(response: Response, decode: Callable[[Any], T | None]) -> T:
    """`decode` takes the JSON body, and returns None or raises unless it answers the request."""
    content = response.read_all()
    with contextlib.suppress(*_DECODING_ERRORS):
        if response.status == 200 and (result := decode(json.loads(content))) is not None:
            return result
    raise _decode_error(response.status, content)


def read_outcome(response: Response, operation_id: str, home_namespace: str) -> Outcome:
    content = response.read_all()
    with contextlib.suppress(*_DECODING_ERRORS):
        body = json.loads(content)
        if (
            "error" not in body
            and body["operation_id"] == operation_id.lower()
            and body["outcome"] == _OUTCOME_NAMES[response.status]
        ):
            return decode_outcome(body, operation_id, home_namespace)
    raise _decode_error(response.status, content, operation_id.lower())


def read_metrics(response: Response) -> str:
    content = response.read_all()
    if response.status != 200 or b"# TYPE deed_" not in content:
        raise _decode_error(response.status, content)
    return content.decode()
