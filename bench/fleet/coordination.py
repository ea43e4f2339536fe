"""Barriers between hosts. Each host publishes its phase on a read-only HTTP endpoint."""

import json
import threading
import time
import urllib.request
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from deed_processes import wait_until
from layout import Host

POLL_INTERVAL_S = 0.1
REQUEST_TIMEOUT_S = 5
START_TIMEOUT_S = 120


def request_json(url: str, token: str = "", method: str = "GET", body: bytes | None = None) -> Any:
    request = urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"}, method=method)
    opener = urllib.request.OpenerDirector()  # The default opener would use proxy variables.
    opener.add_handler(urllib.request.HTTPHandler())
    with opener.open(request, timeout=REQUEST_TIMEOUT_S) as response:
        if response.status != 200:
            raise OSError(f"{method} {url} got status {response.status}: {response.read()!r}")
        return json.load(response)


class PhaseServer(ThreadingHTTPServer):
    request_queue_size = 1024


class Coordinator:
    """The phases that this host has reached in one run, each with its Unix time."""

    def __init__(self, run_name: str, bind_address: str, host: Host) -> None:
        self._run_name = run_name
        self._phases: dict[str, float] = {}
        phases = self._phases

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(json.dumps({run_name: phases}).encode())

        server = PhaseServer((bind_address, host.phase_port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def announce_phase(self, phase: str) -> None:
        self._phases[phase] = time.time()

    def wait_for_phase(self, phase: str, host: Host) -> float:
        """Returns the time at which `host` reached `phase`, on that host's clock."""
        description = f"phase {phase} of {host.address}"
        wait_until(
            lambda: phase in self._get_phases(host), description, START_TIMEOUT_S, POLL_INTERVAL_S
        )
        return self._get_phases(host)[phase]

    def pass_barrier(self, phase: str, hosts: list[Host]) -> float:
        """Returns the time at which the last host reached `phase`."""
        self.announce_phase(phase)
        return max(self.wait_for_phase(phase, host) for host in hosts)

    def wait_for_end(self, host: Host, timeout_s: float) -> None:
        """Returns once `host` has finished its load, exited or started another run."""

        def has_ended() -> bool:
            try:
                phases = self._get_phases(host)
            except OSError as error:
                return isinstance(getattr(error, "reason", None), ConnectionRefusedError)
            return not phases or "finished" in phases

        wait_until(has_ended, f"the end of the load on {host.address}", timeout_s, POLL_INTERVAL_S)

    def _get_phases(self, host: Host) -> dict[str, float]:
        try:
            return dict(request_json(host.get_url(host.phase_port)).get(self._run_name, {}))
        except (ValueError, HTTPException) as error:
            raise ConnectionResetError(f"{host.address} exited during its reply") from error
