"""Runs the workers of one peer, and checks their reports against a read-back.

A worker's argument is a JSON file with the fields of Peer, `table`, `action` and `parts`. It
prints one JSON event per line. Times are Unix seconds.

  create    Creates the table.
  write     Emits `ready`, reads the start time from stdin, then emits `started` (name, start, crc)
            and `ended` (name, end, error) for each part.
  read      Emits `stored` (name, crc) for each stored copy of a part.
  saturate  Writes with `concurrency` callers, and reports like `deed-library-bench publish`.
"""

import json
import math
import random
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
ENGINES = ROOT / ".tools/engines"
WORKER_COMMANDS = {
    "slatedb": [ENGINES / "clients/bin/node", ROOT / "bench/peers/slatedb_worker.mjs"],
    "delta": [ENGINES / "clients/bin/python", ROOT / "bench/peers/table_worker.py"],
    "lance": [ENGINES / "lance/bin/python", ROOT / "bench/peers/table_worker.py"],
}
PARTS_PER_SECOND = 133.3
WORKER_TIMEOUT_S = 120

Json = dict[str, Any]


@dataclass(frozen=True)
class Peer:
    label: str
    system: str
    is_tuned: bool = False
    is_open_loop: bool = True
    settings: Json = field(default_factory=dict)


def create_parts(writer_index: int, duration_s: float, file_count: int = 10) -> list[Json]:
    """Returns the arrivals and sizes of the reference workload, the same for every peer."""
    generator = random.Random(writer_index)
    weights = [1 / (index + 1) for index in range(file_count)]
    parts: list[Json] = []
    offset_s = 0.0
    while (offset_s := offset_s + generator.expovariate(PARTS_PER_SECOND)) < duration_s:
        size = min(generator.lognormvariate(math.log(10240), math.log(25.6) / 2.326), 4 << 20)
        file_sizes = [math.ceil(size * weight / sum(weights)) for weight in weights]
        name = f"{writer_index}_{len(parts):08}"
        parts.append({"name": name, "offset_s": offset_s, "file_sizes": file_sizes})
    return parts


class Worker:
    """A worker process, which `stack` kills at the latest."""

    def __init__(self, stack: ExitStack, environment: Json, peer: Peer, **request: Any) -> None:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (directory / "request").write_text(json.dumps(asdict(peer) | request))
        self._output_path, self._error_path = directory / "events", directory / "errors"
        if peer.is_tuned:
            # The default timeout is 30 s, and the default signature hashes each body.
            environment = environment | {"AWS_TIMEOUT": "1s", "AWS_UNSIGNED_PAYLOAD": "true"}
        with self._output_path.open("w") as output, self._error_path.open("w") as errors:
            self.process = subprocess.Popen(
                [*WORKER_COMMANDS[peer.system], directory / "request"],
                env=environment,
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=errors,
            )
        stack.enter_context(self.process)
        stack.callback(self.process.kill)

    def get_events(self) -> list[Json]:
        if (self.process.poll() or 0) > 0:
            raise RuntimeError(f"{self.process.args!r} failed: {self._error_path.read_text()}")
        return [json.loads(line) for line in self._output_path.read_text().split("\n")[:-1]]

    def wait_for_exit(self) -> list[Json]:
        if self.process.wait(WORKER_TIMEOUT_S) < 0:
            raise RuntimeError(f"{self.process.args!r} got signal {-self.process.returncode}")
        return self.get_events()

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + WORKER_TIMEOUT_S
        while not self.get_events():
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self.process.args!r} is not ready in {WORKER_TIMEOUT_S} s")
            time.sleep(0.05)

    def send_start_time(self, start_time: float) -> None:
        assert self.process.stdin
        self.process.stdin.write(f"{start_time}\n".encode())
        self.process.stdin.flush()


def summarize_events(events: list[Json], scheduled: Json, start: float, end: float) -> Json:
    """Reports the parts from `start` to `end`; the counts of anomalies cover the whole run.

    `scheduled` has the start time of each part of an open loop. A part without an outcome has an
    infinite latency, and a failed part has none.
    """
    started = {event["name"]: event for event in events if event["event"] == "started"}
    ended = {event["name"]: event for event in events if event["event"] == "ended"}
    committed = {name: event["end"] for name, event in ended.items() if event["error"] is None}
    failed = ended.keys() - committed.keys()
    copy_counts = Counter(
        event["name"]
        for event in events
        if event["event"] == "stored" and event["crc"] == started[event["name"]]["crc"]
    )
    start_times = scheduled | {name: event["start"] for name, event in started.items()}
    latencies_ms = sorted(
        (committed.get(name, math.inf) - start_time) * 1000
        for name, start_time in start_times.items()
        if start <= start_time < end and name not in failed
    ) or [math.nan]
    return {
        "parts_per_second": sum(start <= t < end for t in committed.values()) / (end - start),
        "p50_ms": latencies_ms[len(latencies_ms) // 2],
        "p99_ms": latencies_ms[len(latencies_ms) * 99 // 100],
        "failed": len(failed),
        "unfinished": len(start_times) - len(ended),
        "lost": len(committed.keys() - copy_counts.keys()),
        "duplicated": sum(count > 1 for count in copy_counts.values()),
        "misreported": len(failed & copy_counts.keys()),
        "errors": sorted({ended[name]["error"][:200] for name in failed})[:5],
    }
