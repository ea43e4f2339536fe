"""The requests for views and restores, with the checks that a reply answers them."""

import contextlib
import dataclasses
import functools
import json
import os
import threading
import time
from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from typing import Any

from ._connection import Request, format_path
from ._failover import Failover, Try
from ._replies import T
from .errors import DeedError, UnavailableError
from .operation_ids import create_operation_id
from .views import RestorableDrop, RestoreReport, View, ViewList

_RENEWALS_PER_LEASE = 3
_MIN_RENEWAL_S = 1.0  # The least timeout of a renewal, which takes a store write.
_COUNT_NAMES = [field.name for field in dataclasses.fields(RestoreReport)][1:-1]


def _decode_fields(result_type: type[T], body: Any) -> T:
    return result_type(**{name: body[name] for name in result_type.__annotations__})


def _restore_page(
    namespace: str, call_id: str, fields: dict[str, Any], current: Try
) -> dict[str, Any]:
    def decode_reply(body: Any) -> dict[str, Any] | None:
        _decode_fields(RestoreReport, {"state_time_ms": None} | body)
        is_later = not body["truncated"] or body["next_start_after"] > fields.get("start_after", "")
        return body if is_later and fields.get("revision") in (None, body["revision"]) else None

    request = Request(
        "POST",
        format_path(namespace, "restores"),
        headers={"Idempotency-Key": call_id},
        body=json.dumps(fields).encode(),
    )
    return current.request_result(request, decode_reply)


class ViewCalls:
    """The methods of Client for views and restores."""

    _failover: Failover

    def open_view(self, namespace: str, *, lease_s: float = 60) -> View:
        """Keeps the current revision readable until its release, or the end of its lease."""
        request = Request(
            "POST", format_path(namespace, "views"), {"lease_ms": round(1000 * lease_s)}
        )
        return self._request_view(request, namespace, None)

    def renew_view(self, view: View) -> View:
        """Restarts the lease. Raises ExpiredError if the view has ended."""
        request = Request("POST", format_path(view.namespace, "views", view.view_id))
        return self._request_view(request, view.namespace, view.view_id)

    def release_view(self, view: View) -> bool:
        """Returns False if the view had ended already."""

        def decode_reply(body: Any) -> bool | None:
            return bool(body["was_open"]) if body["view_id"] == view.view_id else None

        request = Request("DELETE", format_path(view.namespace, "views", view.view_id))
        return self._failover.call(lambda current: current.request_result(request, decode_reply))

    @contextlib.contextmanager
    def hold_view(self, namespace: str, *, lease_s: float = 60) -> Iterator[View]:
        """Opens a view, renews it on a thread, and releases it at the end of the block.

        It repeats a renewal until a node answers. If the view expires, reads raise ExpiredError.
        """
        interval_s = lease_s / _RENEWALS_PER_LEASE
        first_renewal_time = time.monotonic() + interval_s
        view = self.open_view(namespace, lease_s=lease_s)
        block_ended = threading.Event()
        renewals = ViewCalls()
        renewals._failover = self._failover.limit_timeouts(max(interval_s / 2, _MIN_RENEWAL_S))

        def renew_periodically() -> None:
            renewal_time = first_renewal_time
            while not block_ended.wait(renewal_time - time.monotonic()):
                renewal_time = time.monotonic() + interval_s  # A lease counts from the call.
                try:
                    renewals.renew_view(view)
                except UnavailableError:
                    renewal_time = time.monotonic()
                except DeedError:
                    continue

        renewer = threading.Thread(target=renew_periodically, daemon=True)
        renewer.start()
        owner_pid = os.getpid()
        try:
            yield view
        finally:
            if os.getpid() == owner_pid:  # The exit of a forked child also leaves the block.
                block_ended.set()
                renewer.join()
                with contextlib.suppress(DeedError):
                    self.release_view(view)

    def list_views(self, namespace: str) -> ViewList:
        """Returns the open views, and the drops that can be undone."""

        def decode_reply(body: Any) -> ViewList:
            return ViewList(
                [_decode_fields(View, view) for view in body["views"]],
                [_decode_fields(RestorableDrop, drop) for drop in body["drops"]],
            )

        request = Request("GET", format_path(namespace, "views"))
        return self._failover.call(lambda current: current.request_result(request, decode_reply))

    def restore(
        self,
        namespace: str,
        to_namespace: str,
        *,
        before: str | None = None,
        at: datetime | None = None,
        revision: str | None = None,
        prefix: str = "",
        keep_existing: bool = False,
        dry_run: bool = False,
        restart: bool = False,
    ) -> RestoreReport:
        """Restores the state before an operation id, at a time, or of a revision.

        An exception may leave some parts restored. Repeat the call to continue. Only with
        `restart` does a repetition bind a restored name again.
        """
        fields: dict[str, Any] = {
            "to_namespace": to_namespace,
            "prefix": prefix or None,
            "keep_existing": keep_existing,
            "dry_run": dry_run,
        }
        time_ms = None if at is None else int(1000 * at.timestamp())
        position: dict[str, Any] = {"before": before, "time_ms": time_ms, "revision": revision}
        if restart:
            position["restart"] = True
        # With this id, a request that a failover has abandoned binds no name twice.
        call_id = create_operation_id()
        counts: Counter[str] = Counter()
        state_time_ms: int | None = None
        while True:
            page = self._failover.call(
                functools.partial(_restore_page, namespace, call_id, fields | position)
            )
            counts.update({name: page[name] for name in _COUNT_NAMES})
            state_time_ms = state_time_ms or page.get("state_time_ms")
            if not page["truncated"]:
                return RestoreReport(page["revision"], state_time_ms=state_time_ms, **counts)
            position = {"revision": page["revision"], "start_after": page["next_start_after"]}

    def _request_view(self, request: Request, namespace: str, view_id: str | None) -> View:
        def decode_reply(body: Any) -> View | None:
            view = _decode_fields(View, body)
            return view if view.namespace == namespace and view_id in (None, view.view_id) else None

        return self._failover.call(lambda current: current.request_result(request, decode_reply))
