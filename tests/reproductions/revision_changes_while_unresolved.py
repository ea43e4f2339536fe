#!/usr/bin/env python3
"""A process that cannot reach the leader lists one revision twice, and gets different parts.

Between the two listings, a transaction removes two parts. See start_interrupted_rename for the
fault, which --control leaves out.
"""

import json
import sys

from _deployment import Deployment, report_findings
from _history import commit_mutations, start_interrupted_rename


def run_listing(*options):
    """Returns the revision and the names, or None if the revision has expired."""
    result = deployment.run_command("ls", "table", "--json", *options)
    if result.returncode != 0:
        if options and "expired" in result.stderr + result.stdout:
            return None
        print(f"SETUP ERROR: deed ls: {result.stderr}")
        sys.exit(2)
    listing = json.loads(result.stdout)
    return listing["revision"], [part["name"] for part in listing["parts"]]


with Deployment() as deployment:
    leader, proxy = start_interrupted_rename(deployment, has_fault="--control" not in sys.argv)
    proxy.target_port = None  # The command cannot connect to the leader, so it reads the store.
    revision, first_names = run_listing()
    commit_mutations(
        leader, *({"type": "remove", "namespace": "table", "name": name} for name in ("a", "z"))
    )
    second = run_listing("--revision", revision)
    report_findings(
        [f"one revision had the parts {first_names} and then {second[1]}"]
        if second and second[1] != first_names
        else [],
        f"the revision had {first_names}, and then {'the same parts' if second else 'expired'}",
    )
