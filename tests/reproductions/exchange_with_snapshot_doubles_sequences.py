"""NS5, S153: each exchange of a table with its own snapshot doubles the table's sequences.

Each cycle inserts a part, snapshots the table into a new temporary namespace, exchanges the two and
deletes the temporary one, as a job that rebuilds a table does. With --control, each cycle uses the
same temporary namespace.
"""

from _deployment import Deployment, report_findings
from _shards import Connection
from _tables_helpers import IS_CONTROL, create_put, create_set_properties

CYCLE_COUNT = 100
MAX_STATED_SEQUENCE = 2**53

with Deployment() as deployment:
    connection = Connection(deployment.start_node("server"))
    findings = []
    for cycle in range(1, CYCLE_COUNT + 1):
        outcome = connection.commit_transaction([create_put("table", f"part_{cycle}")])
        sequence = outcome["parts"][0]["sequence"]
        if sequence > MAX_STATED_SEQUENCE and not findings:
            findings.append(f"part {cycle} of the table has sequence {sequence}, above 2^53")
        temporary = "temporary" if IS_CONTROL else f"temporary_{cycle}"
        connection.commit_transaction([create_set_properties(temporary)])
        connection.commit_transaction(
            [{"type": "snapshot", "namespace": "table", "to_namespace": temporary}]
        )
        status, outcome = connection.send_transaction(
            [{"type": "exchange_namespaces", "namespace": "table", "to_namespace": temporary}]
        )
        if status != 200:
            findings.append(f"exchange {cycle} gets {status} with {outcome.get('reason')}")
            break
        connection.commit_transaction([{"type": "delete_namespace", "namespace": temporary}])
    report_findings(findings, f"all exchanges have committed, and the last sequence is {sequence}")
