"""Retries across the nodes of a pool."""

import copy
import random
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from ._connection import ConnectError, NodeConnections, NodeError, Request, Response
from ._replies import ProxyRejectionError, T, read_outcome, read_result
from .errors import DeedError, UnavailableError
from .outcomes import Outcome, Unresolved

_MIN_DELAY_S = 0.05
_MAX_DELAY_S = 1.0
_TRANSIENT_REASONS = ("timeout", "overloaded", "unavailable")


@dataclass
class Try:
    """One turn of one node."""

    node: NodeConnections
    timeout_s: float
    start_time: float = field(default_factory=time.monotonic)
    transfer_duration_s: float = 0
    """The time until a download last made progress, which does not count toward the timeout."""

    def record_progress(self) -> None:
        self.transfer_duration_s = time.monotonic() - self.start_time

    def send(self, request: Request, read_body: Callable[[Response], T]) -> T:
        with self.node.send(request, self.timeout_s) as response:
            return read_body(response)

    def request_result(self, request: Request, decode: Callable[[Any], T | None]) -> T:
        return self.send(request, lambda response: read_result(response, decode))

    def request_outcome(self, request: Request, operation_id: str, home_namespace: str) -> Outcome:
        return self.send(
            request, lambda response: read_outcome(response, operation_id, home_namespace)
        )


class Failover:
    """Sends calls to one node, and moves on to the next when a try fails or it is degraded."""

    def __init__(
        self, nodes: Sequence[NodeConnections], timeout_s: float, try_timeout_s: float
    ) -> None:
        self.nodes = {node.url: node for node in nodes}
        self.try_timeout_s = try_timeout_s
        self._timeout_s = timeout_s
        self._preferred_url = nodes[0].url

    def limit_timeouts(self, timeout_s: float) -> "Failover":
        """Returns a Failover for the same nodes, with no timeout above `timeout_s`."""
        limited = copy.copy(self)
        limited._timeout_s = min(self._timeout_s, timeout_s)
        limited.try_timeout_s = min(self.try_timeout_s, timeout_s)
        return limited

    def limit_to_node(self, url: str) -> "Failover":
        """Returns a Failover that sends all tries to one of the nodes."""
        if url not in self.nodes:
            raise ValueError(f"{url!r} is not among the client's URLs")
        return Failover([self.nodes[url]], self._timeout_s, self.try_timeout_s)

    def call(self, run_try: Callable[[Try], T]) -> T:
        """Retries a call that changes nothing."""
        failures = {}
        for current in self._iterate_tries(None):
            try:
                return run_try(current)
            except (NodeError, UnavailableError) as error:
                failures[current.node.url] = str(error)
        raise UnavailableError("unavailable", _format_failures(failures))

    def mutate(
        self,
        run_try: Callable[[Try], Outcome],
        operation_id: str,
        home_namespace: str,
        first_url: str | None = None,
    ) -> Outcome:
        """Retries a call that returns the outcome of `operation_id`, until that is final."""
        failures: dict[str, str] = {}
        reason, may_have_committed = "unavailable", False
        for current in self._iterate_tries(first_url):
            try:
                outcome = run_try(current)
            except ConnectError as error:
                failures[current.node.url] = str(error)
                continue
            except (NodeError, DeedError, OSError) as error:
                is_transient = isinstance(error, NodeError | UnavailableError)
                may_have_committed |= isinstance(error, ProxyRejectionError)
                # After an ambiguous try, an exception would wrongly mean that nothing has changed.
                if not is_transient and not may_have_committed:
                    raise
                default_reason = "unavailable" if is_transient else "invalid_argument"
                code = error.code if isinstance(error, DeedError) else default_reason
                outcome = Unresolved(operation_id, home_namespace, code, str(error))
            if not isinstance(outcome, Unresolved) or outcome.reason not in _TRANSIENT_REASONS:
                return outcome
            reason, failures[current.node.url] = outcome.reason, outcome.message
            may_have_committed = True
        return Unresolved(operation_id, home_namespace, reason, _format_failures(failures))

    def _iterate_tries(self, first_url: str | None) -> Iterator[Try]:
        """Yields the nodes in turn until the timeout, with a growing delay after each cycle."""
        deadline = time.monotonic() + self._timeout_s
        urls = list(self.nodes)
        if self.nodes[self._preferred_url].is_degraded:
            # The next turn of the node starts with no knowledge, since it may have recovered.
            self.nodes[self._preferred_url].is_degraded = False
            self._preferred_url = urls[(urls.index(self._preferred_url) + 1) % len(urls)]
        first_index = urls.index(first_url if first_url in self.nodes else self._preferred_url)
        urls = urls[first_index:] + urls[:first_index]
        remaining_s, delay_s = self._timeout_s, _MIN_DELAY_S
        while True:
            for url, next_url in zip(urls, urls[1:] + urls[:1], strict=True):
                current = Try(self.nodes[url], min(self.try_timeout_s, remaining_s))
                yield current
                deadline += current.transfer_duration_s
                if self._preferred_url == url:
                    self._preferred_url = next_url
                if next_url == urls[0]:
                    remaining_s = max(0, deadline - time.monotonic())
                    time.sleep(min(random.uniform(delay_s / 2, delay_s), remaining_s))
                    delay_s = min(2 * delay_s, _MAX_DELAY_S)
                # A try with less time would only replace the cause of the failure with a timeout.
                if (remaining_s := deadline - time.monotonic()) < _MIN_DELAY_S:
                    return


def _format_failures(failures: dict[str, str]) -> str:
    return "; ".join(f"{url}: {message}" for url, message in failures.items())
