#!/usr/bin/python3
"""Records clients under faults, and checks the record against the promises.

The default role, `local`, runs all the others on this machine. README.md shows how to spread
them over several machines. The exit code is 1 for a violation, and 3 for a gap in the coverage.
"""

import argparse
import json
import random
import shutil
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "tests/e2e"), str(ROOT / "scripts")]

import audit_roles as roles  # noqa: E402
from audit_deployment import Address, Deployment  # noqa: E402
from audit_local_run import record_locally  # noqa: E402
from audit_report import check_run  # noqa: E402

ROLES = ("local", "store", "coordinator", "server", "client", "final-reads", "check")
SHARED_OPTIONS = ("store", "clock", "servers", "clients", "secret", "seed", "directory")
MAX_PRINTED_VIOLATION_COUNT = 20
MAX_PRINTED_CHARACTER_COUNT = 3000


def parse_address(text: str) -> Address:
    host, _, port = text.rpartition(":")
    return Address(host, int(port))


def parse_addresses(text: str) -> list[Address]:
    return [parse_address(address) for address in text.split(",")]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("role", nargs="?", default="local", choices=ROLES)
    add_option("--seed", type=int, help="selects the calls and the faults; local default: random")
    add_option("--duration", type=float, default=60, help="seconds of load")
    add_option("--directory", type=Path, help="for the records and the logs")
    add_option("--nodes", type=int, default=4, help="local: the number of `deed node` servers")
    add_option("--store", type=parse_address, help="HOST:PORT of the emulator")
    add_option("--clock", type=parse_address, help="HOST:PORT of the coordinator, UDP")
    add_option("--servers", type=parse_addresses, help="HOST:PORT,...; each uses three ports")
    add_option("--clients", type=parse_addresses, help="HOST:PORT,... of the embedded nodes")
    add_option("--listen-host", default="127.0.0.1", help="the address that listeners bind")
    add_option("--secret", help="the API token and the store's secret; the gateway's is derived")
    add_option("--index", type=int, default=0, help="this process in --servers or --clients")
    add_option("--emulator-arguments", default="", help="store: further arguments of the emulator")
    options = parser.parse_args()
    required = {"local": (), "check": ("directory",)}.get(options.role, SHARED_OPTIONS)
    if missing := [f"--{name}" for name in required if getattr(options, name) is None]:
        parser.error(f"the role {options.role} requires {', '.join(missing)}")
    return options


def print_report(directory: Path) -> int:
    report = check_run(directory)
    print(json.dumps(report.counts))
    for violation in report.violations[:MAX_PRINTED_VIOLATION_COUNT]:
        print(violation[:MAX_PRINTED_CHARACTER_COUNT])
    for name in report.coverage_gaps:
        print(f"the run never reached {name}")
    print(f"{report.call_count} calls, {len(report.violations)} violations")
    return 1 if report.violations else 3 if report.coverage_gaps else 0


def run_locally(options: argparse.Namespace) -> int:
    seed = random.randrange(10**6) if options.seed is None else options.seed
    directory = Path(tempfile.mkdtemp(prefix="deed-audit-", dir=options.directory))
    print(f"seed {seed}; a failed run keeps its record in {directory}", flush=True)
    record_locally(directory, seed, options.duration, options.nodes)
    exit_code = print_report(directory)
    if not exit_code and not options.directory:
        shutil.rmtree(directory)
    return exit_code


def main() -> int:
    options = parse_options()
    if options.role == "local":
        return run_locally(options)
    if options.role == "check":
        return print_report(options.directory)
    addresses = (options.store, options.clock, options.servers, options.clients)
    settings = (options.secret, options.seed, options.duration, options.directory)
    deployment = Deployment(*addresses, options.listen_host, *settings)
    if options.role == "store":
        roles.run_store(deployment, options.emulator_arguments.split())
    elif options.role == "coordinator":
        roles.run_coordinator(deployment)
    elif options.role == "server":
        roles.run_server(deployment, options.index)
    elif options.role == "client":
        roles.run_client(deployment, options.index)
    else:
        roles.run_final_reads(deployment)
    return 0


if __name__ == "__main__":
    sys.exit(main())
