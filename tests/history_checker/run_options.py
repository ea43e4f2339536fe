"""The command line of run_history.py."""

import argparse
import os
import re
from pathlib import Path

from cluster import REPOSITORY_ROOT
from fault_schedule import DEFAULT_FAULTS, FaultSchedule
from planted_faults import PLANTED_FAULTS

# These make splits, joins, rounds, repacks and parts with several chunks frequent.
FREQUENT_EVENT_SETTINGS = {
    "--split-load": 60,
    "--join-delay": 2,
    "--gc-interval": 0.5,
    "--gc-erasure-period": 5,
    "--pack-threshold": 16384,
    "--chunk-size": 32768,
    "--cache-limit": 0,
}

OPTIONS = [
    ("seed", 0, "selects the calls and the faults, but not their timing"),
    ("duration", 60.0, "seconds of load"),
    ("nodes", 5, "number of nodes"),
    ("zones", 1, "number of zones of the nodes"),
    ("latency", "express", "latency model of the emulator"),
    ("retention", 8.0, "gc-retention of the nodes"),
    ("undo-period", 40.0, "gc-undo-period of the nodes"),
    ("receipt-retention", 86400.0, "receipt-retention of the pool"),
    ("extra-options", "", "further options of the nodes, each with a value"),
    ("sanitizer-library", "", "ASan runtime to preload, which overwrites freed memory"),
    ("hot", 2, "number of shared namespaces"),
    ("owners", 30, "clients that each own a prefix of the shared namespaces"),
    ("cold-owners", 12, "clients whose private namespaces become idle"),
    ("tables", 3, "clients that own, drop and snapshot whole namespaces"),
    ("contenders", 6, "clients that race on the same names"),
    ("id-racers", 2, "clients that send different transactions with one id"),
    ("copy-groups", 1, "groups of clients that copy several changing sources"),
    ("engine-tables", 1, "tables with properties, TTLs and deletions"),
    ("readers", 3, "clients that list and resolve"),
    ("gateway-owners", 4, "clients of the S3 gateway"),
    ("interrupted-clients", 1, "clients that disconnect early"),
    ("command-readers", 1, "clients that run read-only commands"),
    ("resolver-processes", 0, "processes that add resolves to the load of hot0"),
    ("row-features", "backup,export,restore", "features of row_workload.py; empty disables it"),
    ("reader-delay", 0.15, "mean seconds between the calls of a reader"),
    ("period", 16.0, "seconds of one busy and one quiet phase; 0 is always busy"),
    ("quiet-delay", 1.5, "greatest mean of the seconds between calls in a quiet phase"),
    ("delay-factor", 1.0, "multiplies the delays of the owners"),
    ("rare-factor", 1.0, "multiplies the frequency of drops, snapshots, views and restores"),
    ("exchange-weight", 0.0, "frequency with which owners exchange their tables; try 4"),
    ("large-fraction", 0.06, "fraction of the parts that are large"),
    ("large-bytes", 90000, "size of a large part"),
    ("wide-fraction", 0.0, "fraction of the parts that have 16 to 60 files"),
    ("large-seeds", 200, "number of distinct large parts"),
    ("bulk-fraction", 0.15, "fraction of the undone drops that are large enough to be deferred"),
    ("aligned-fraction", 0.6, "fraction of the operation ids that are aligned"),
    ("command-fraction", 0.002, "fraction of the tries that a command sends"),
    ("ballast", 0, "number of parts with large manifests in hot0"),
    ("bulk-owners", 0, "owners of a prefix, and of namespaces, that change many parts at once"),
    ("bulk-parts", 5000, "number of parts that each of those keeps"),
    ("bulk-attribute-bytes", 800, "size of the attributes of those parts"),
    ("fault-interval-s", 3.0, "mean time between faults"),
    ("max-fault-s", 9.0, "greatest duration of a fault"),
]


def parse_numbers(text):
    return [float(number) for number in text.split(",")]


def parse_faults(text):
    kinds = text.replace("all+", DEFAULT_FAULTS + ",").split(",") if text else []
    for kind in kinds:
        if not hasattr(FaultSchedule, f"inject_{kind}"):
            raise argparse.ArgumentTypeError(f"fault_schedule.py has no fault {kind!r}")
    return kinds


def build_parser():
    parser = argparse.ArgumentParser(formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_argument = parser.add_argument
    add_argument("output_directory", type=Path, help="is created for the logs and the report")
    for name, default, description in OPTIONS:
        add_argument(f"--{name}", type=type(default), default=default, help=description)
    add_argument(
        "--faults",
        type=parse_faults,
        default=DEFAULT_FAULTS,
        help="kinds of fault_schedule.py; the prefix all+ adds the default ones",
    )
    add_argument(
        "--clock-offsets",
        type=parse_numbers,
        default="0,-2,2,-30,30,-400,400",
        help="errors of the clock fault, in seconds",
    )
    add_argument("--id-offsets", type=parse_numbers, default="0", help="clock errors of clients")
    bin_directory = os.environ.get("DEED_BIN_DIR", REPOSITORY_ROOT / "build/release/bin")
    add_argument("--bin-directory", type=Path, default=bin_directory, help="programs to test")
    add_argument("--older-bin-directory", type=Path, help="programs from which the run upgrades")
    add_argument("--paused-older-nodes", type=int, default=0, help="nodes that survive the upgrade")
    add_argument("--store", choices=["emulator", "minio", "seaweedfs"], default="emulator")
    add_argument("--plant", choices=PLANTED_FAULTS, help="falsify one reply")
    add_argument("--zonal", action="store_true", help="enable zonal logs")
    add_argument("--tls", action="store_true", help="serve the API and the gateway over TLS")
    add_argument("--disk-cache", action="store_true", help="give each node a cache directory")
    add_argument("--defaults", action="store_true", help="keep the default settings of the nodes")
    return parser


def parse_options():
    options = build_parser().parse_args()
    options.has_erasures = "gc_erase" in options.faults
    options.has_clock_errors = "clock" in options.faults
    settings = FREQUENT_EVENT_SETTINGS | {
        "--gc-retention": options.retention,
        "--gc-undo-period": options.undo_period,
        "--receipt-retention": options.receipt_retention,
    }
    if options.defaults:
        settings, options.retention, options.undo_period = {}, 480, 86400
    settings |= dict(re.findall(r"(--\S+) (\S+)", options.extra_options))
    options.node_options = [str(text) for setting in settings.items() for text in setting]
    options.are_private_namespaces_unsplit = int(settings.get("--split-load", 1500)) >= 60
    return options
