"""An HTTP proxy between a table format and two gateways, which hides the success of one commit."""

import contextlib
import http.server
import threading

from harness import send_request
from signed_request import list_objects

FAULTS = ("store_outage", "proxy_error", "broken_connection")


def start_outage_after_claim(cluster):
    """The next segment of the first node claims the commit's id (S48). The store applies the later
    ones, but confirms none."""
    prefix = f"logs/{cluster.nodes[0].get_status()['log_id']}/"
    keys = [key for key in list_objects(cluster.env) if key.startswith(prefix + "0")]
    claim_slot = int(max(keys).removeprefix(prefix), 16) + 1
    store_prefix = cluster.env["DEED_POOL"].split("/", 3)[3] + "/" + prefix
    cluster.set_fault_rules(
        {"key_prefix": f"{store_prefix}{slot:012x}", "error_after_apply": 1, "read_error": 1}
        for slot in range(claim_slot + 1, claim_slot + 1000)
    )


@contextlib.contextmanager
def start_commit_proxy(cluster, fault):
    """Yields the proxy's URL, and a list that receives the gateways' statuses of conditional PUTs.

    The first conditional PUT goes to the first node and suffers `fault`. All other requests go to
    the second node.
    """
    statuses = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            is_commit = self.command == "PUT" and "If-None-Match" in self.headers
            active_fault = fault if is_commit and not statuses else None
            if active_fault == "store_outage":
                start_outage_after_claim(cluster)
            elif active_fault == "claim_outage":  # The store applies the claim, unconfirmed.
                cluster.set_faults(error_after_apply=1, read_error=1)
            url = cluster.nodes[0 if active_fault else 1].description["s3_url"]
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            response = send_request(url, self.command, self.path, body, dict(self.headers))
            if is_commit:
                statuses.append(response.status)
                cluster.set_faults()
            if active_fault == "proxy_error":
                self.send_error(503)
            elif active_fault != "broken_connection":
                self.send_response_only(response.status)
                for name, value in response.headers.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(response.body)

        do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = forward_request  # noqa: N815

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", statuses
        finally:
            server.shutdown()
