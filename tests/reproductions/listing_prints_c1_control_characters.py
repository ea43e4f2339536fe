#!/usr/bin/env python3
"""`deed ls` escapes the control characters of a name, also U+009B, which is a terminal's CSI.

With --control, the name has the equivalent ASCII sequence.
"""

from _deployment import Deployment, report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_put

INTRODUCER = "\x1b[" if IS_CONTROL else "\u009b"

with Deployment() as deployment:
    commit_mutations(deployment.start_node("server"), create_put("t", f"part{INTRODUCER}2J"))
    output = deployment.run_command("ls", "t").stdout
report_findings([f"the output is {output!r}"] * (INTRODUCER in output), f"the output is {output!r}")
