#!/usr/bin/env python3
"""The library aborts its host or leaves its sockets to a forked child.

Each case can be selected by its name. With `--control`, the main thread destroys the node, and the
node is destroyed before the fork.
"""

import resource
import sys

from _deployment import Deployment, report_findings
from _library import compile_program, run_program

CASE_NAMES = ["destruction_in_callback", "forked_child"]

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with Deployment() as deployment:
    program_path = compile_program(deployment, __file__)
    options = ["--control"] if "--control" in sys.argv else []
    findings = [
        f"{name}: {failure}"
        for name in [name for name in sys.argv[1:] if name in CASE_NAMES] or CASE_NAMES
        if (failure := run_program(deployment, program_path, name, *options))
    ]
    report_findings(findings, "the host program ended normally in every case")
