#!/usr/bin/env python3
"""NS7: after an exchange, no condition takes one table's version of the properties for the other's.

With --control, the tables are not exchanged.
"""

from _deployment import Deployment, report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_mutation, get_json
from _repair import commit

with Deployment() as deployment:
    node = deployment.start_node("server")
    commit_mutations(
        node,
        *(create_mutation("set_properties", table, attributes={"schema": table}) for table in "ab"),
    )
    if not IS_CONTROL:
        commit_mutations(node, create_mutation("exchange_namespaces", "a", to_namespace="b"))
    version = get_json(node, "/v1/namespaces/b/properties")["version"]
    status = commit(node, [create_mutation("require_properties", "a", if_version=version)])[0]
summary = f"a condition on table a with the version of the schema of table b got {status}"
report_findings([summary] * (status == 200), summary)
