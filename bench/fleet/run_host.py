#!/usr/bin/env python3
"""Runs one host's share of a benchmark on several machines. See docs/benchmark.md.

Start it on every host with the same arguments, except --host-index and --output-directory.
"""

import argparse
import os
import resource
import signal
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from fleet_plan import FleetPlan, add_run_options
from node_host import NodeHost
from store_host import StoreHost


def parse_plan() -> FleetPlan:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--node-hosts", nargs="+", required=True, metavar="ADDRESS")
    add("--store-hosts", nargs="+", required=True, metavar="ADDRESS")
    add("--host-index", type=int, required=True, help="counts the node hosts, then the store hosts")
    add("--bind-address", default="127.0.0.1", help="0.0.0.0 if the hosts are separate machines")
    add("--first-port", type=int, default=10000)
    add("--tls-certificate-file", type=Path, required=True, help="self-signed, of all store hosts")
    add("--tls-key-file", type=Path, required=True)
    add("--output-directory", type=Path, required=True)
    add("--run-name", required=True, help="differs between consecutive runs")
    add_run_options(parser)
    options = parser.parse_args()
    if not os.environ.get("DEED_TOKEN"):
        parser.error("DEED_TOKEN must hold a secret that all hosts share")
    if options.host_index not in range(len(options.node_hosts + options.store_hosts)):
        parser.error(f"--host-index {options.host_index} names no host")
    try:
        return FleetPlan(options, os.environ["DEED_TOKEN"])
    except ValueError as error:
        parser.error(str(error))


def main() -> int:
    plan = parse_plan()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    host = plan.hosts[plan.options.host_index]
    directory = plan.options.output_directory
    run = NodeHost(plan, host, directory) if host.node_indexes else StoreHost(plan, host, directory)
    try:
        return 0 if run.run_phases() else 1
    finally:
        run.stop_processes()


if __name__ == "__main__":
    sys.exit(main())
