"""OUT2: a reused operation id with other content gets `committed` if its upload is unknown.

An id commits one upload. A second upload with other bytes is staged on one node, and is sent with
the same id to another node. With --control, it is sent to the node that has staged it.
"""

from _deployment import Deployment, build_tar, generate_operation_id, read_part, report_findings
from _shards import Connection
from _tables_helpers import IS_CONTROL


def stage_put(connection, content):
    archive = build_tar({"data": content})
    _, upload = connection.send_json("POST", "/v1/namespaces/table/uploads", archive)
    return {"type": "put", "namespace": "table", "name": "part", "overwrite": True} | upload


with Deployment() as deployment:
    nodes = [deployment.start_node(f"server-{index}") for index in range(2)]
    staging_connection = Connection(nodes[0])
    operation_id = generate_operation_id()
    staging_connection.commit_transaction([stage_put(staging_connection, b"first")], operation_id)
    status, outcome = Connection(nodes[0 if IS_CONTROL else 1]).send_transaction(
        [stage_put(staging_connection, b"second")], operation_id
    )
    content = read_part(nodes[0], "table", "part")[1]
    report_findings(
        [f"the put of b'second' got `committed`, and the part has {content}"]
        * (outcome.get("outcome") == "committed" and content != b"second"),
        f"the put of other content got status {status}",
    )
