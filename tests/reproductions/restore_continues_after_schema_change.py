#!/usr/bin/env python3
"""PROP6: a restore never binds old parts under a newer schema.

A table of 10,000 parts is deleted, and the deletion is undone. After the first parts are back, an
engine changes the schema. With --control, it changes the schema after the restore.
"""

from concurrent.futures import ThreadPoolExecutor

from _deployment import report_findings, wait_until
from _leads_helpers import IS_CONTROL, commit_mutations, create_mutation, fill_table, restore_state
from _repair import OperatorDeployment, call_api, list_parts

PART_COUNT = 10_000


def create_schema(schema):
    return create_mutation("set_properties", "t", attributes={"schema": schema}, overwrite=True)


with OperatorDeployment("--latency", "s3") as deployment, ThreadPoolExecutor(1) as executor:
    node = deployment.start_node("server")
    commit_mutations(node, create_schema("old"))
    fill_table(node, "t", PART_COUNT)
    deletion_id = commit_mutations(node, create_mutation("delete_namespace", "t"))["operation_id"]
    restore = executor.submit(restore_state, node, "t", to_namespace="t", before=deletion_id)
    wait_until(
        lambda: call_api(node, "GET", "/v1/namespaces/t/parts?limit=1")[1].get("parts"), "a part"
    )
    if IS_CONTROL:
        restore.result()
    commit_mutations(node, create_schema("new"))
    earlier_count = len(list_parts(node, "t"))
    status = restore.result()[0]
    later_count = len(list_parts(node, "t")) - earlier_count
summary = f"the restore got {status}, and bound {later_count} parts after the new schema's commit"
report_findings([summary] * (later_count > 0), summary)
