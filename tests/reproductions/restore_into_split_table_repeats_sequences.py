"""SEQ1, SEQ3: after a restore into an empty split table, new parts get the restored sequences.

The restored parts have one shard key, and the new parts have a key of another shard. With
--control, the target is not split.
"""

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup
from _tables_helpers import (
    IS_CONTROL,
    create_put,
    create_set_properties,
    find_shard_key,
    list_parts,
    restore_state,
    split_table,
)

RESTORED_PART_COUNT = 5000
NEW_PART_COUNT = 10

with Deployment() as deployment:
    nodes = [deployment.start_node(f"server-{index}", "--split-load", "20") for index in range(2)]
    connection = Connection(nodes[0])
    restored_key, new_key = find_shard_key({2: 1}), find_shard_key({2: 2})
    for namespace, max_shard_count in (("source", 1), ("target", 1 if IS_CONTROL else 2)):
        connection.commit_transaction(
            [create_set_properties(namespace, max_shards=max_shard_count, shard_key_delimiter="/")]
        )
    if not IS_CONTROL:
        split_table(nodes, "target", 2)
    # The source has had more commits than the target, as an older table has.
    last_sequence = connection.commit_transaction(
        [create_put("target", new_key + "probe"), {"type": "drop", "namespace": "target"}]
    )["parts"][0]["sequence"]
    connection.commit_transaction([create_put("source", restored_key, sequence=last_sequence)])
    connection.commit_transaction(
        [create_put("source", f"{restored_key}{index}") for index in range(RESTORED_PART_COUNT)]
    )
    revision = connection.list_page("source")["revision"]
    status, reply = restore_state(connection, "source", to_namespace="target", revision=revision)
    if status != 200:
        fail_setup(f"the restore into the empty target got status {status}: {reply}")
    sequences = {part["sequence"] for part in list_parts(connection, "target").values()}
    new_sequences = [
        connection.commit_transaction([create_put("target", f"{new_key}{index}")])["parts"][0][
            "sequence"
        ]
        for index in range(NEW_PART_COUNT)
    ]
    lower_count = sum(sequence <= max(sequences) for sequence in new_sequences)
    repeated_count = len(sequences.intersection(new_sequences))
    report_findings(
        [
            f"{lower_count} of {NEW_PART_COUNT} later parts have a sequence below the restored "
            f"{max(sequences)}, and {repeated_count} have that of a restored part"
        ]
        * (lower_count > 0),
        "all later parts have higher sequences than the restored ones",
    )
