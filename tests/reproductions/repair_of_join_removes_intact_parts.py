#!/usr/bin/env python3
"""S108: a repair of one segment of a join itself removes the intact parts of a child shard.

One leader has the root and a child, so one segment has both their resolutions. That segment is
truncated. The salvaged child still has its parts, but the repair removes them because the newest
shard map assigns them to the root, and does not copy them into `.deed-lost`. All parts are
resident. The control truncates the segment with the root's intent.
"""

from _deployment import report_findings
from _repair import OperatorDeployment
from _repair_helpers import check_repair_of_join, damage_join

with OperatorDeployment() as deployment:
    findings = check_repair_of_join(deployment, damage_join(deployment))

report_findings(findings, "each part is in its table or in .deed-lost")
