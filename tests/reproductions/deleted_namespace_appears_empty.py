"""Some calls treat a deleted namespace as an existing, empty one."""

from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings, send_s3_request
from _tables import commit_transaction, create_put, send_transaction

with Deployment() as deployment:
    node = deployment.start_node("server")
    commit_transaction(node, create_put("events"))
    commit_transaction(node, {"type": "delete_namespace", "namespace": "events"})
    findings = []
    snapshot = {"type": "snapshot", "namespace": "events", "to_namespace": "copy"}
    if send_transaction(node, snapshot).get("outcome") == "committed":
        findings.append("a snapshot of the deleted namespace committed")
    if send_s3_request(node["s3_url"], GATEWAY_CREDENTIALS, "HEAD", "/events")[0] == 200:
        findings.append("HeadBucket returned status 200")
    if "events" in deployment.run_command("du").stdout:
        findings.append("deed du lists it")
    report_findings(findings, "no call finds the deleted namespace")
