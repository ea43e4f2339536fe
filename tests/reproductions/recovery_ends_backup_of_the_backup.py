#!/usr/bin/env python3
"""BAK4, BAK7: a pool that has been recovered can still be backed up to its earlier destination.

`pool` is backed up to `backup`, and `backup` to `offsite`. After `deed recover` on `backup`, its
backup to `offsite` runs again. With --control, there is no recovery.
"""

from _backup import IS_CONTROL, OperatorDeployment
from _backups_helpers import describe_result
from _deployment import report_findings
from _leads_helpers import commit_mutations, create_put

with OperatorDeployment() as deployment:
    commit_mutations(deployment.start_node("server"), create_put("t", "part"))
    deployment.run_json("backup", "--to", "s3://deed/backup")
    deployment.run_json("backup", "--to", "s3://deed/offsite", prefix="backup")
    if not IS_CONTROL:
        deployment.run_json("recover", prefix="backup")
    result = deployment.run_command("backup", "--to", "s3://deed/offsite", prefix="backup")
summary = f"the second backup to the same destination ended with {describe_result(result)}"
report_findings([summary] * (result.returncode != 0), summary)
