"""The tries of a transaction whose uploads must be staged on the node that commits it."""

import contextlib
import json
from collections.abc import Sequence
from typing import Any

from ._connection import NodeError, Request, Response, format_path
from ._failover import Try
from .errors import DeedError
from .mutations import Mutation, Upload, encode_mutation, get_home_namespace, get_upload

# The node ignores the namespace in the path of an upload: a transaction may commit it into any.
_UPLOADS_PATH = format_path("_", "uploads")


def stage_upload(current: Try, upload: Upload) -> Upload:
    if upload.upload_id is None or upload.node_url != current.node.url:
        request = Request("POST", _UPLOADS_PATH, body=upload.archive)
        upload.upload_id = current.send(request, Response.read_json)["upload_id"]
        upload.node_url = current.node.url
    return upload


def release_upload(current: Try, upload: Upload) -> None:
    """Ignores failures, because the node also releases an upload that stays idle."""
    upload_id, upload.upload_id = upload.upload_id, None
    if upload_id is not None and upload.node_url == current.node.url:
        with contextlib.suppress(NodeError, DeedError):
            current.request_json(Request("DELETE", f"{_UPLOADS_PATH}/{upload_id}"))


class Transaction:
    def __init__(self, mutations: Sequence[Mutation], operation_id: str) -> None:
        self.home_namespace = get_home_namespace(mutations)
        self._headers = {"Idempotency-Key": operation_id}
        self._mutations = [(mutation, get_upload(mutation)) for mutation in mutations]
        self._uploads = [upload for _, upload in self._mutations if upload]

    def get_staging_url(self) -> str | None:
        """Returns the node that already has an upload."""
        return next((upload.node_url for upload in self._uploads if upload.upload_id), None)

    def run_try(self, current: Try) -> dict[str, Any]:
        try:
            body = self._stage_and_send(current)
        except NodeError:
            # The node may restart, so a later try stages again. The request may still arrive, so
            # nothing is released: an unknown upload would refuse the operation id for good.
            self._forget_uploads()
            raise
        except (DeedError, OSError):
            self._release_uploads(current)
            raise
        if body["outcome"] == "unresolved":
            self._release_uploads(current)
        self._forget_uploads()
        return body

    def _stage_and_send(self, current: Try) -> dict[str, Any]:
        for upload in self._uploads:
            stage_upload(current, upload)
        mutations = [encode_mutation(mutation, upload) for mutation, upload in self._mutations]
        body = json.dumps({"mutations": mutations}, separators=(",", ":")).encode()
        return current.request_json(Request("POST", "/v1/transactions", {}, self._headers, body))

    def _release_uploads(self, current: Try) -> None:
        for upload in self._uploads:
            release_upload(current, upload)

    def _forget_uploads(self) -> None:
        for upload in self._uploads:
            upload.upload_id = None
