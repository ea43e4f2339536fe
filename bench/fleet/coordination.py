"""Values that the hosts of a run exchange. Each serves its own on a read-only HTTP endpoint."""

import json
import threading
import time
import urllib.error
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from cluster_access import HttpCaller
from deed_processes import wait_until
from fleet_plan import Host

POLL_INTERVAL_S = 0.2
REQUEST_TIMEOUT_S = 5
START_TIMEOUT_S = 120


class ValueServer(ThreadingHTTPServer):
    request_queue_size = 1024


class Coordinator:
    def __init__(self, run_name: str, bind_address: str, host: Host) -> None:
        self._run_name = run_name
        self._bodies: dict[str, bytes] = {}  # By path.
        bodies = self._bodies

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                body = bodies.get(self.path, b"[]")
                is_own_run = self.path.startswith(f"/{run_name}/")
                self.send_response_only(HTTPStatus.OK if is_own_run else HTTPStatus.GONE)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        server = ValueServer((bind_address, host.first_port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def publish_value(self, name: str, value: object) -> None:
        self._bodies[f"/{self._run_name}/{name}"] = json.dumps([value]).encode()

    def wait_for_value(self, name: str, host: Host, timeout_s: float = START_TIMEOUT_S) -> Any:
        description = f"{name} of host {host.index}"
        return wait_until(
            lambda: self._fetch_value(name, host), description, timeout_s, POLL_INTERVAL_S
        )[0]

    def pass_barrier(self, name: str, hosts: list[Host]) -> float:
        """Returns the Unix time at which the last of `hosts` reached the barrier."""
        self.publish_value(name, time.time())
        return max(float(self.wait_for_value(name, host)) for host in hosts)

    def wait_for_end(self, hosts: list[Host], deadline: float) -> None:
        """Returns once each of `hosts` has finished its load or exited, or at that Unix time."""
        for host in hosts:
            while time.time() < deadline and not self._has_ended(host):
                time.sleep(POLL_INTERVAL_S)

    def _has_ended(self, host: Host) -> bool:
        try:
            return bool(self._fetch_value("finished", host))
        except urllib.error.HTTPError:  # The host has started its next run.
            return True
        except OSError as error:
            return isinstance(getattr(error, "reason", None), ConnectionRefusedError)

    def _fetch_value(self, name: str, host: Host) -> list[Any]:
        """Returns a list with the value, or an empty one if `host` has not published it."""
        url = f"http://{host.address}:{host.first_port}/{self._run_name}/{name}"
        return list(HttpCaller(timeout_s=REQUEST_TIMEOUT_S).fetch_json(url))
