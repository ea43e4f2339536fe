"""A restore binds the sources of a merge whose output was committed by another transaction."""

import json

from _deployment import Deployment, report_findings, send_request
from _tables import commit_transaction


def create_put(name):
    return {"type": "put", "namespace": "t", "name": name, "empty": True}


with Deployment() as deployment:
    node = deployment.start_node("server")
    commit_transaction(node, create_put("source"))
    view = json.loads(send_request(node["url"], "POST", "/v1/namespaces/t/views")[1])
    commit_transaction(node, create_put("merged"))
    commit_transaction(node, {"type": "remove", "namespace": "t", "name": "source"})
    revision = view["revision"]
    deployment.run_command("restore", "t", f"--revision={revision}", "--to=t", "--keep-existing")
    has_source = "source" in deployment.run_command("ls", "t").stdout
    report_findings(
        ["the table has the source beside its merged form"] if has_source else [],
        "the restore has not bound the source",
    )
