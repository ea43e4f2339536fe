#!/usr/bin/env python3
"""Runs all hosts of a fleet on this machine, and prints the merged report.

Without options, that is the tenth-scale fleet of 30 nodes. See docs/benchmark.md.
"""

import argparse
import math
import os
import secrets
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))

from cluster_access import create_certificate, find_free_ports
from deed_processes import wait_until
from fleet_plan import add_run_options, count_ports, parse_positive_integer
from host_run import SUMMARY_NAME
from merge_results import print_report
from processes import run_processes


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    """Returns all options, and the arguments that are meant for run_host.py."""
    own = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    own.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    own.add_argument("--node-host-count", type=parse_positive_integer, default=6)
    own.add_argument("--store-host-count", type=parse_positive_integer, default=1)
    parser = argparse.ArgumentParser(description=__doc__, parents=[own], allow_abbrev=False)
    add_run_options(parser)
    parser.set_defaults(nodes_per_host=5)
    options = parser.parse_args()
    if options.output_directory.exists():
        parser.error(f"--output-directory {options.output_directory} exists")
    return options, own.parse_known_args()[1]


def main() -> int:
    options, host_arguments = parse_arguments()
    options.output_directory.mkdir(parents=True)
    certificate, key = create_certificate(options.output_directory, "store")
    host_count = options.node_host_count + options.store_host_count
    ports = find_free_ports(count_ports(host_count, options.nodes_per_host))
    command = [sys.executable, str(Path(__file__).with_name("run_host.py")), *host_arguments]
    command += ["--node-hosts", *["127.0.0.1"] * options.node_host_count]
    command += ["--store-hosts", *["127.0.0.1"] * options.store_host_count]
    command += [f"--nodes-per-host={options.nodes_per_host}", f"--first-port={ports.start}"]
    command += [
        f"--tls-certificate-file={certificate}",
        f"--tls-key-file={key}",
        "--run-name=local",
    ]
    environment = os.environ | {"DEED_TOKEN": secrets.token_hex(16)}
    directories = [options.output_directory / f"host-{index}" for index in range(host_count)]
    commands = [
        [*command, f"--host-index={index}", f"--output-directory={directory}"]
        for index, directory in enumerate(directories)
    ]
    with run_processes(commands, environment) as hosts:
        # A host ends early only if it cannot start. Otherwise the others end just after it.
        wait_until(lambda: any(host.poll() is not None for host in hosts), timeout_s=math.inf)
        if any(path for directory in directories for path in directory.glob(SUMMARY_NAME)):
            for host in hosts:
                host.wait()
    return print_report(directories)


if __name__ == "__main__":
    sys.exit(main())
