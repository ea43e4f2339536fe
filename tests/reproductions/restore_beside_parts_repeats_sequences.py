"""SEQ1, SEQ2: a restore with keep_existing gives two parts of one shard key the same sequence.

Two tables get three parts each. The parts of one are then restored into the other. With --control,
the target has no parts.
"""

import collections

from _deployment import Deployment, report_findings
from _shards import Connection
from _tables_helpers import IS_CONTROL, create_put, create_set_properties, list_parts, restore_state

with Deployment() as deployment:
    connection = Connection(deployment.start_node("server"))
    for namespace in ("source", "target"):
        connection.commit_transaction([create_set_properties(namespace, shard_key_delimiter="/")])
        for index in range(0 if IS_CONTROL and namespace == "target" else 3):
            connection.commit_transaction([create_put(namespace, f"202701/{namespace}_{index}")])
    revision = connection.list_page("source")["revision"]
    status, _ = restore_state(
        connection, "source", to_namespace="target", revision=revision, keep_existing=True
    )
    names_by_sequence = collections.defaultdict(list)
    for name, part in list_parts(connection, "target").items():
        names_by_sequence[part["sequence"]].append(name)
    report_findings(
        [
            f"{' and '.join(names)} have sequence {sequence}"
            for sequence, names in names_by_sequence.items()
            if len(names) > 1
        ],
        f"the restore got status {status}, and all sequences of the target differ",
    )
