"""The tries of a transaction whose uploads must be staged on the node that commits it."""

import contextlib
import json
import operator
import threading
from collections.abc import Iterable, Sequence

from ._archive import Archive
from ._connection import NodeError, Request, format_path
from ._failover import Try
from .errors import DeedError, create_error
from .mutations import Mutation, Upload, encode_mutation, get_home_namespace, get_upload
from .outcomes import Outcome, Unresolved


def stage_archive(current: Try, namespace: str, archive: Archive) -> str:
    """Returns the upload id. The token must write `namespace`; the commit may be into any."""
    request = Request("POST", format_path(namespace, "uploads"), body=archive)
    return current.request_result(request, operator.itemgetter("upload_id"))


def release_uploads(current: Try, namespace: str, upload_ids: Iterable[str]) -> None:
    """Ignores failures, because the node also releases an upload that stays idle."""
    with contextlib.suppress(NodeError):
        for upload_id in upload_ids:
            with contextlib.suppress(DeedError):
                request = Request("DELETE", format_path(namespace, "uploads", upload_id))
                current.request_result(request, dict)


def _get_open_upload_id(upload: Upload) -> str:
    if upload.upload_id is None:
        raise create_error("invalid_argument", "the upload is released, or is of another process")
    return upload.upload_id


class Transaction:
    def __init__(self, mutations: Sequence[Mutation], operation_id: str) -> None:
        self.home_namespace = get_home_namespace(mutations)
        self._operation_id = operation_id
        self._mutations = [(mutation, get_upload(mutation)) for mutation in mutations]
        self._uploads = list(dict.fromkeys(upload for _, upload in self._mutations if upload))
        # No try releases these, since the caller may repeat the transaction.
        self._open_upload_ids = {
            upload: _get_open_upload_id(upload)
            for upload in self._uploads
            if upload.archive is None
        }
        self._abandoned_uploads: list[tuple[Try, list[str]]] = []

    def get_required_url(self) -> str | None:
        """Returns the node with the open uploads, which no other node can get."""
        urls = {upload.node_url for upload in self._uploads if upload.archive is None}
        if len(urls) > 1:
            raise create_error(
                "invalid_argument", "the open uploads of a transaction must have one node_url"
            )
        return next(iter(urls), None)

    def get_staging_url(self) -> str | None:
        """Returns the node that already has an upload."""
        return next((upload.node_url for upload in self._uploads if upload.upload_id), None)

    def run_try(self, current: Try) -> Outcome:
        upload_ids = self._stage_uploads(current)
        try:
            outcome = self._send_mutations(current, upload_ids | self._open_upload_ids)
        except NodeError:
            # The request may still arrive, and an unknown upload would refuse the operation id.
            self._abandoned_uploads.append((current, list(upload_ids.values())))
            raise
        except DeedError:
            release_uploads(current, self.home_namespace, upload_ids.values())
            raise
        if isinstance(outcome, Unresolved):
            release_uploads(current, self.home_namespace, upload_ids.values())
        else:
            while self._abandoned_uploads:
                self._start_release(*self._abandoned_uploads.pop())
        return outcome

    def release_abandoned_uploads(self) -> None:
        """Ends a call without a final outcome. A delayed try may then be refused."""
        while self._abandoned_uploads:
            # The node may only be slow, so the exit of the process waits for this release.
            self._start_release(*self._abandoned_uploads.pop(), is_daemon=False)

    def _stage_uploads(self, current: Try) -> dict[Upload, str]:
        upload_ids: dict[Upload, str] = {}  # No other try or thread uses these.
        try:
            for upload in self._uploads:
                if upload.archive is None:
                    continue
                upload_ids[upload] = upload.take_upload_id(current.node.url) or stage_archive(
                    current, self.home_namespace, upload.archive
                )
        except NodeError:
            self._start_release(current, list(upload_ids.values()))
            raise
        except (DeedError, OSError):
            # The uploads of an earlier try may be what fills the node.
            unused_ids = list(upload_ids.values())
            for earlier, earlier_ids in self._abandoned_uploads:
                unused_ids += earlier_ids if earlier.node is current.node else []
            release_uploads(current, self.home_namespace, unused_ids)
            raise
        return upload_ids

    def _start_release(self, failed: Try, upload_ids: list[str], *, is_daemon: bool = True) -> None:
        """The caller does not wait for a node that has failed."""
        if upload_ids:
            arguments = (failed, self.home_namespace, upload_ids)
            threading.Thread(target=release_uploads, args=arguments, daemon=is_daemon).start()

    def _send_mutations(self, current: Try, upload_ids: dict[Upload, str]) -> Outcome:
        mutations = [
            encode_mutation(mutation, upload_ids[upload] if upload else None)
            for mutation, upload in self._mutations
        ]
        body = json.dumps({"mutations": mutations}, separators=(",", ":")).encode()
        headers = {"Idempotency-Key": self._operation_id}
        request = Request("POST", "/v1/transactions", {}, headers, body)
        return current.request_outcome(request, self._operation_id, self.home_namespace)
