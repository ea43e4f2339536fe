"""The store reads of a listing of namespaces grow with the number of deleted namespaces."""

import json

from _deployment import Deployment, report_findings, send_request
from _tables import commit_transaction, create_put
from _user import exit_with_setup_error

DELETED_COUNT = 500


def get_read_count(deployment):
    _, body = send_request(deployment.endpoint, "GET", "/_emulator/stats")
    return json.loads(body)["requests"]["GET"]


with Deployment() as deployment:
    node = deployment.start_node("server")
    commit_transaction(node, create_put("live"))
    for index in range(DELETED_COUNT):
        commit_transaction(node, {"type": "delete_namespace", "namespace": f"deleted_{index}"})
    node["process"].terminate()
    node["process"].wait()
    initial_count = get_read_count(deployment)
    listing = deployment.run_command("ls")
    if listing.stdout.split() != ["live"]:
        exit_with_setup_error(f"deed ls printed {listing.stdout}{listing.stderr}")
    read_count = get_read_count(deployment) - initial_count
    message = f"a listing beside {DELETED_COUNT} deleted namespaces took {read_count} GETs"
    report_findings([message] if read_count >= DELETED_COUNT else [], message)
