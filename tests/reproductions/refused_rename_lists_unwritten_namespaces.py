"""RD5: a refused rename_namespace adds its source and its target to the listing of namespaces.

With --control, the refused operation is a snapshot of the unwritten source into a written table.
"""

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup
from _tables_helpers import IS_CONTROL, create_put

with Deployment() as deployment:
    connection = Connection(deployment.start_node("server"))
    connection.commit_transaction([create_put("table", "part")])
    mutation_type, target = ("snapshot", "table") if IS_CONTROL else ("rename_namespace", "target")
    status, outcome = connection.send_transaction(
        [{"type": mutation_type, "namespace": "source", "to_namespace": target}]
    )
    if status != 412:
        fail_setup(f"the {mutation_type} of an unwritten namespace got {status}: {outcome}")
    unwritten_names = sorted(set(connection.get_json("/v1/namespaces")["namespaces"]) - {"table"})
    report_findings(
        [f"the listing has the unwritten namespaces {unwritten_names}"] * bool(unwritten_names),
        "the listing has only the written namespace",
    )
