"""Runs the main job on a local cluster, and verifies every result."""

import argparse
import http.client
import json
import os
import random
import signal
import struct
import subprocess
import sys
import tempfile
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

from deed_processes import DEED, run_deed
from signed_request import request_object

Json = dict[str, Any]
Files = dict[str, bytes]

NAMESPACE = "db.events"
NODE_COUNT = 3
RACE_COUNT = 3
COMMITTED, FAILED, REFUSED = 0, 1, 3  # Exit codes of deed.
# The position of the attempt id in the trailer of every stored object.
ATTEMPT_ID_SLICE = slice(-28, -12)


class VerificationError(Exception):
    """A result differs from what deedstore promises."""


def verify_claim(condition: bool, claim: str) -> None:
    if not condition:
        raise VerificationError(claim)
    print(f"   verified: {claim}")


def print_step(title: str) -> None:
    print(f"\n{title}")


def create_columns(first_row: int, row_count: int) -> Files:
    """Returns the files of a columnar part. Equal arguments give equal bytes."""
    rows = range(first_row, first_row + row_count)
    return {
        "columns.txt": b"id UInt64\nvalue Float64\npayload FixedString(32)\n",
        "count.txt": str(row_count).encode(),
        "data/id.bin": struct.pack(f"<{row_count}Q", *rows),
        "data/value.bin": struct.pack(f"<{row_count}d", *(row / 7 for row in rows)),
        "data/payload.bin": random.Random(first_row).randbytes(32 * row_count),
    }


def merge_columns(parts: list[Files]) -> Files:
    merged = {path: b"".join(part[path] for part in parts) for path in parts[0]}
    row_count = sum(int(part["count.txt"]) for part in parts)
    return merged | {"columns.txt": parts[0]["columns.txt"], "count.txt": str(row_count).encode()}


class Demo:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        self.cluster: Json = {}
        self.expected_files: dict[str, Files] = {}
        self.outcomes: dict[str, Json] = {}

    def run_deed(
        self, *arguments: object, node_index: int | None = None, codes: tuple[int, ...] = (0,)
    ) -> Json:
        """Runs a command through a node, or else directly on the pool, and returns its JSON."""
        route = ["--dir", str(self.directory / "cluster")]
        if node_index is not None:
            route = ["--node", self.cluster["nodes"][node_index]["url"]]
        result = run_deed(*arguments, *route, "--json", exit_code=None, executable=self.executable)
        if result.returncode not in codes:
            output = (result.stdout + result.stderr).decode(errors="replace")
            raise VerificationError(f"{result.args} exited with {result.returncode}: {output}")
        return dict(json.loads(result.stdout))

    def write_part(self, files: Files) -> Path:
        directory = Path(tempfile.mkdtemp(dir=self.directory))
        for path, content in files.items():
            (directory / path).parent.mkdir(exist_ok=True)
            (directory / path).write_bytes(content)
        return directory

    def publish_part(self, node_index: int, name: str, files: Files, *options: str) -> Json:
        arguments = ["publish", NAMESPACE, name, self.write_part(files), *options]
        outcome = self.run_deed(*arguments, node_index=node_index, codes=(COMMITTED, REFUSED))
        if outcome["outcome"] == "committed":
            self.expected_files[name] = files
            self.outcomes[name] = outcome
        return outcome

    def set_faults(self, faults: Json) -> None:
        host = urllib.parse.urlsplit(self.cluster["endpoint"]).netloc
        with closing(http.client.HTTPConnection(host, timeout=60)) as connection:
            connection.request("PUT", "/_emulator/faults", json.dumps(faults))
            if connection.getresponse().status >= 300:
                raise VerificationError(f"the emulator rejected the fault settings {faults}")

    def sum_counter(self, name: str) -> int:
        return sum(node["counters"][name] for node in self.run_deed("status")["nodes"])

    def verify_evidence(self, outcome: Json) -> None:
        key, attempt_id = outcome["evidence"]["segment_key"], outcome["evidence"]["attempt_id"]
        stored_id = request_object(self.cluster["env"], "GET", key)[ATTEMPT_ID_SLICE].hex()
        verify_claim(stored_id == attempt_id, f"the store's {key} holds attempt id {attempt_id}")

    def start_cluster(self) -> None:
        print_step(f"1. Start an S3 emulator with S3's latency, and {NODE_COUNT} nodes")
        self.cluster = self.run_deed("cluster", "up", "--nodes", NODE_COUNT, "--in-memory")
        self.cluster = json.loads(Path(self.cluster["cluster_file"]).read_text())
        print(f"   pool {self.cluster['pool']} at {self.cluster['endpoint']}")
        for node in self.cluster["nodes"]:
            print(f"   {node['server_id']} at {node['url']}")

    def publish_from_each_server(self) -> None:
        print_step(f"2. Publish a directory of column files from each server into {NAMESPACE}")
        for node_index, row_count in enumerate([500, 2_000, 600_000]):
            name = f"all_{node_index + 1}_{node_index + 1}_0"
            files = create_columns(node_index * 1_000_000, row_count)
            outcome = self.publish_part(node_index, name, files)
            size = sum(map(len, files.values()))
            print(f"   server-{node_index}: {name}, {len(files)} files, {size:,} bytes")
            verify_claim(outcome["outcome"] == "committed", "committed")
            self.verify_evidence(outcome)

    def race_for_name(self, name: str, files: Files) -> None:
        with ThreadPoolExecutor() as executor:
            futures = {i: executor.submit(self.publish_part, i, name, files) for i in (1, 2)}
            outcomes = {f"server-{i}": future.result() for i, future in futures.items()}
        results = {server: o.get("reason", o["outcome"]) for server, o in outcomes.items()}
        print(f"   {name}: " + ", ".join(f"{server} {text}" for server, text in results.items()))
        part = self.run_deed("resolve", NAMESPACE, name, node_index=0)
        verify_claim(
            sorted(results.values()) == ["already_exists", "committed"]
            and results.get(part["owner"]) == "committed"
            and part["operation_id"] == outcomes[part["owner"]]["operation_id"],
            f"exactly one committed, and the name's owner is that one, {part['owner']}",
        )
        self.verify_evidence(outcomes[part["owner"]])

    def race_with_lost_replies(self) -> None:
        print_step("3. Race two servers for a name, with identical bytes, while replies are lost")
        print("   The store now applies every log write and never answers it.")
        self.set_faults({"drop_reply": 1, "methods": ["PUT"], "key_prefix": "pool/logs/"})
        count_before = self.sum_counter("attempt.committed_by_read_back")
        for number in range(NODE_COUNT + 1, NODE_COUNT + 1 + RACE_COUNT):
            self.race_for_name(f"all_{number}_{number}_0", create_columns(number * 1_000_000, 300))
        proof_count = self.sum_counter("attempt.committed_by_read_back") - count_before
        self.set_faults({})
        verify_claim(
            proof_count >= RACE_COUNT,
            f"{proof_count} unanswered writes were proven by reading their attempt ids back",
        )

    def merge_and_rename(self) -> None:
        print_step("4. Merge three parts in one transaction, then rename the result")
        sources = list(self.expected_files)[:NODE_COUNT]
        merged = merge_columns([self.expected_files.pop(name) for name in sources])
        mutations = [{"type": "put", "name": "tmp_1_3", "directory": str(self.write_part(merged))}]
        for name in sources:
            version = self.outcomes.pop(name)["parts"][0]["version"]
            mutations.append({"type": "remove", "name": name, "if_version": version})
        path = self.directory / "merge.json"
        path.write_text(
            json.dumps({"mutations": [m | {"namespace": NAMESPACE} for m in mutations]})
        )
        self.verify_evidence(self.run_deed("transaction", path, node_index=1))
        self.verify_listing(2, {*self.expected_files, "tmp_1_3"})

        rename = ["rename", NAMESPACE, "tmp_1_3"]
        occupied_name = next(iter(self.expected_files))
        refusal = self.run_deed(*rename, occupied_name, node_index=2, codes=(REFUSED,))
        verify_claim(
            refusal["reason"] == "already_exists", f"a rename onto {occupied_name} is refused"
        )
        self.outcomes["all_1_3_1"] = self.run_deed(*rename, "all_1_3_1", node_index=2)
        self.expected_files["all_1_3_1"] = merged
        self.verify_listing(0, set(self.expected_files))

    def verify_listing(self, node_index: int, expected_names: set[str]) -> None:
        parts = self.run_deed("ls", NAMESPACE, node_index=node_index)["parts"]
        names = [part["name"] for part in parts]
        verify_claim(
            names == sorted(expected_names), f"server-{node_index} lists {', '.join(names)}"
        )

    def kill_leader(self) -> int:
        """Returns the index of a surviving node."""
        print_step(f"5. Kill the node that leads {NAMESPACE}, right after a commit")
        statuses = self.run_deed("status")["nodes"]
        leader_index = [NAMESPACE in node["led_namespaces"] for node in statuses].index(True)
        survivor_index = (leader_index + 1) % NODE_COUNT
        files = create_columns(7_000_000, 400)
        first = self.publish_part(leader_index, "all_7_7_0", files)
        os.kill(self.cluster["nodes"][leader_index]["pid"], signal.SIGKILL)
        print(f"   sent SIGKILL to server-{leader_index}")
        options = ["--operation-id", first["operation_id"]]
        retry = self.publish_part(survivor_index, "all_7_7_0", files, *options)
        verify_claim(
            retry["outcome"] == "committed" and retry["parts"] == first["parts"],
            f"the same operation id on server-{survivor_index} returns the original version",
        )
        outcome = self.publish_part(survivor_index, "all_8_8_0", create_columns(8_000_000, 400))
        verify_claim(outcome["outcome"] == "committed", "the namespace accepts new parts")
        return (survivor_index + 1) % NODE_COUNT

    def read_back(self, node_index: int) -> None:
        print_step(f"6. Read everything back through server-{node_index}, and from the store alone")
        self.verify_listing(node_index, set(self.expected_files))
        for name, files in sorted(self.expected_files.items()):
            version = self.outcomes[name]["parts"][0]["version"]
            verify_claim(
                all(
                    self.fetch_part(name, index) == (version, files) for index in (node_index, None)
                ),
                f"{name} has version {version} and its {len(files)} files, byte for byte",
            )
        error = self.run_deed("resolve", NAMESPACE, "all_1_1_0", codes=(FAILED,))
        verify_claim(error["error"] == "not_found", "the merged source all_1_1_0 is absent")

    def fetch_part(self, name: str, node_index: int | None) -> tuple[str, Files]:
        directory = Path(tempfile.mkdtemp(dir=self.directory))
        result = self.run_deed("fetch", NAMESPACE, name, directory, node_index=node_index)
        paths = [path for path in directory.rglob("*") if path.is_file()]
        return result["version"], {str(p.relative_to(directory)): p.read_bytes() for p in paths}

    def run_steps(self) -> None:
        try:
            self.start_cluster()
            self.publish_from_each_server()
            self.race_with_lost_replies()
            self.merge_and_rename()
            self.read_back(self.kill_leader())
        finally:
            if (self.directory / "cluster/cluster.json").exists():
                self.run_deed("cluster", "down")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deed", type=Path, default=Path(DEED), help="the executable")
    executable = parser.parse_args().deed
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)  # So that the clean-up runs.
    try:
        with tempfile.TemporaryDirectory(prefix="deed-demo-") as directory:
            Demo(executable, Path(directory)).run_steps()
    except (VerificationError, OSError, subprocess.TimeoutExpired, KeyboardInterrupt) as error:
        print(f"\nThe demo failed: {str(error) or 'interrupted'}", file=sys.stderr)
        return 1
    print("\nEvery result was verified. The cluster is stopped and its files are removed.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
