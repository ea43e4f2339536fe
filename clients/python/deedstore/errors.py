"""The exceptions of the client. A call that raises one has changed nothing, except a restore."""


class DeedError(Exception):
    """`code` is an error code of the HTTP API, such as "corrupt"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class InvalidRequestError(DeedError):
    """The request is malformed, exceeds a limit or reuses an operation id."""


class NotFoundError(DeedError):
    """Absence is proven."""


class ExpiredError(DeedError):
    """The version was replaced and its retention period has ended. Resolve the name again."""


class PermissionDeniedError(DeedError):
    """The node rejects the token, or the store rejects the node's credentials."""


class UnavailableError(DeedError):
    """No node answered within the timeout. Retry later."""


_ERROR_TYPES = {
    "invalid_argument": InvalidRequestError,
    "too_large": InvalidRequestError,
    "operation_id_reused": InvalidRequestError,
    "not_found": NotFoundError,
    "expired": ExpiredError,
    "permission_denied": PermissionDeniedError,
    "overloaded": UnavailableError,
    "unavailable": UnavailableError,
}


def create_error(code: str, message: str) -> DeedError:
    return _ERROR_TYPES.get(code, DeedError)(code, message)
