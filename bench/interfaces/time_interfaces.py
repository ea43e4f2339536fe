"""Times each call through HTTP and the CLI on the s3 latency model, at a usual and a tenfold size.

Run it with PYTHONPATH=clients/python:scripts, after `./run build`. It prints a Markdown table.
"""

import functools
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from deed_processes import create_environment, run_deed
from deedstore import Client, Clone, Committed, Rename

SAMPLE_COUNT = 15
TABLE = "table"

# The argument is a name that no other sample uses.
Calls = dict[str, Callable[[str], object]]


def time_call(call: Callable[[], object]) -> float:
    start_time = time.monotonic()
    call()
    return (time.monotonic() - start_time) * 1000


def check_committed(outcome: object) -> None:
    if not isinstance(outcome, Committed):
        raise RuntimeError(f"not committed: {outcome}")


def get_http_calls(client: Client, part: Path) -> Calls:
    return {
        "publish": lambda name: check_committed(client.publish(TABLE, name, part)),
        "resolve": lambda name: client.resolve(TABLE, name),
        "read": lambda name: client.read_part(client.resolve(TABLE, name)),
        "list": lambda _: list(client.list_parts(TABLE)),
        "clone": lambda name: check_committed(client.commit([Clone(TABLE, name, f"{name}c")])),
        "rename": lambda name: check_committed(client.commit([Rename(TABLE, name, f"{name}r")])),
    }


def get_cli_calls(part: Path, *options: str | Path) -> Calls:
    return {
        "publish": lambda name: run_deed("publish", TABLE, name, part, *options),
        "resolve": lambda name: run_deed("resolve", TABLE, name, *options),
        "read": lambda name: run_deed("fetch", TABLE, name, part.with_name(name), *options),
        "list": lambda _: run_deed("ls", TABLE, *options),
        "clone": lambda name: run_deed("clone", TABLE, name, f"{name}c", *options),
        "rename": lambda name: run_deed("rename", TABLE, name, f"{name}r", *options),
    }


def time_calls(calls: Calls, name_prefix: str) -> dict[str, float]:
    samples: dict[str, list[float]] = {label: [] for label in calls}
    for index in range(SAMPLE_COUNT):
        for label, call in calls.items():
            samples[label].append(time_call(functools.partial(call, f"{name_prefix}{index}")))
    return {label: statistics.median(values) for label, values in samples.items()}


def time_restart(cluster_directory: Path, part: Path) -> float:
    """Kills the leader, and returns the time until its next process has committed a part."""
    node = json.loads((cluster_directory / "cluster.json").read_text())["nodes"][0]
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(0.2)  # Until its ports are free.
    start_time = time.monotonic()
    environment = create_environment(node["env"])
    with subprocess.Popen(node["command"], env=environment, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            process.stdout.readline()
            check_committed(Client([node["url"]]).publish(TABLE, "restarted", part))
            return (time.monotonic() - start_time) * 1000
        finally:
            process.terminate()


def measure_size(directory: Path, scale: int) -> dict[str, dict[str, float]]:
    part, cluster_directory = directory / "part", directory / "cluster"
    part.mkdir()
    for index in range(10 * scale):
        (part / f"column_{index}.bin").write_bytes(os.urandom(1024))
    options = ("--dir", cluster_directory)
    run_deed("cluster", "up", "--nodes", "2", "--in-memory", "--gc-interval", "2", *options)
    try:
        nodes = json.loads((cluster_directory / "cluster.json").read_text())["nodes"]
        leader = Client([nodes[0]["url"]])
        check_committed(leader.publish(TABLE, "source", part))
        check_committed(
            leader.commit([Clone(TABLE, "source", f"old{index}") for index in range(1000 * scale)])
        )
        return {
            "HTTP": time_calls(get_http_calls(Client([nodes[1]["url"]]), part), "http"),
            "CLI, `--node`": time_calls(get_cli_calls(part, "--node", nodes[1]["url"]), "remote"),
            "CLI, embedded": time_calls(get_cli_calls(part, *options), "embedded")
            | {
                "gc run": time_call(lambda: run_deed("gc", "run", *options)),
                "fsck": time_call(lambda: run_deed("fsck", "--verify-data", *options)),
                "restart": time_restart(cluster_directory, part),
            },
        }
    finally:
        run_deed("cluster", "down", *options)


def main() -> None:
    results = []
    for scale in (1, 10):
        with tempfile.TemporaryDirectory() as directory:
            results.append(measure_size(Path(directory), scale))
    usual, tenfold = results
    print("| Call |", " | ".join(usual), "|")
    print("|---" * (len(usual) + 1) + "|")
    for label in usual["CLI, embedded"]:
        cells = [
            f"{times[label]:.0f} / {tenfold[interface][label]:.0f}" if label in times else ""
            for interface, times in usual.items()
        ]
        print("|", label, "|", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
