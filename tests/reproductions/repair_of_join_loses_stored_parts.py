#!/usr/bin/env python3
"""S108: a repair of one segment of a join loses a whole table whose manifests are in catalog runs.

The join passes the runs by reference. The segment with the root's resolution is truncated, and
`deed repair --discard-lost --divide-transactions` copies no stored part into `.deed-lost`. The
control truncates the segment with the root's intent.
"""

from _deployment import report_findings
from _repair import OperatorDeployment
from _repair_helpers import SMALL_CATALOG, check_repair_of_join, damage_join

with OperatorDeployment() as deployment:
    findings = check_repair_of_join(deployment, damage_join(deployment, *SMALL_CATALOG))

report_findings(findings, "each part is in its table or in .deed-lost")
