"""The tries of a transaction whose uploads must be staged on the node that commits it."""

import contextlib
import json
import operator
from collections.abc import Sequence

from ._archive import Archive
from ._connection import NodeError, Request, format_path
from ._failover import Try
from .errors import DeedError
from .mutations import Mutation, Upload, encode_mutation, get_home_namespace, get_upload
from .outcomes import Outcome, Unresolved

# The node ignores the namespace in the path of an upload: a transaction may commit it into any.
_UPLOADS_PATH = format_path("_", "uploads")


def stage_archive(current: Try, archive: Archive) -> str:
    """Returns the upload id."""
    request = Request("POST", _UPLOADS_PATH, body=archive)
    return current.request_result(request, operator.itemgetter("upload_id"))


def release_upload(current: Try, upload_id: str) -> None:
    """Ignores failures, because the node also releases an upload that stays idle."""
    with contextlib.suppress(NodeError, DeedError):
        current.request_result(Request("DELETE", f"{_UPLOADS_PATH}/{upload_id}"), dict)


class Transaction:
    def __init__(self, mutations: Sequence[Mutation], operation_id: str) -> None:
        self.home_namespace = get_home_namespace(mutations)
        self._operation_id = operation_id
        self._mutations = [(mutation, get_upload(mutation)) for mutation in mutations]
        self._uploads = list(dict.fromkeys(upload for _, upload in self._mutations if upload))

    def get_staging_url(self) -> str | None:
        """Returns the node that already has an upload."""
        return next((upload.node_url for upload in self._uploads if upload.upload_id), None)

    def run_try(self, current: Try) -> Outcome:
        upload_ids: dict[Upload, str] = {}  # No other try or thread uses these.
        try:
            for upload in self._uploads:
                staged_id = upload.take_upload_id(current.node.url)
                upload_ids[upload] = staged_id or stage_archive(current, upload.archive)
            outcome = self._send_mutations(current, upload_ids)
        except (DeedError, OSError):
            # After a NodeError, the request may still arrive, so nothing is released: an unknown
            # upload would refuse the operation id for good.
            _release_uploads(current, upload_ids)
            raise
        if isinstance(outcome, Unresolved):
            _release_uploads(current, upload_ids)
        return outcome

    def _send_mutations(self, current: Try, upload_ids: dict[Upload, str]) -> Outcome:
        mutations = [
            encode_mutation(mutation, upload_ids[upload] if upload else None)
            for mutation, upload in self._mutations
        ]
        body = json.dumps({"mutations": mutations}, separators=(",", ":")).encode()
        headers = {"Idempotency-Key": self._operation_id}
        request = Request("POST", "/v1/transactions", {}, headers, body)
        return current.request_outcome(request, self._operation_id, self.home_namespace)


def _release_uploads(current: Try, upload_ids: dict[Upload, str]) -> None:
    for upload_id in upload_ids.values():
        release_upload(current, upload_id)
