"""A fleet of real nodes in private network namespaces, with `deed bench` as its clients.

Each simulated machine is an unnamed network namespace with two links: one to the clients, which is
never limited, and one to its peers and the store, which `link_mbit` limits in each direction. The
host's network is not changed.
"""

import collections
import concurrent.futures
import contextlib
import csv
import http.client
import json
import math
import os
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("DEED_BIN_DIRECTORY", "build/release/bin")).resolve()
IS_CONTROL = "--control" in sys.argv
IS_VERBOSE = "--verbose" in sys.argv
TOKEN = "api-token-0123456789"
STORE_SECRET = "store-secret-0123456789"
STORE_HOST = "10.1.0.254"
SMALL_PARTS = {"part_median_bytes": 1000, "part_p99_bytes": 16000}

Window = collections.namedtuple(
    "Window", "offered_per_second committed_per_second p50_ms p99_ms max_ms"
)


def enter_network_namespace():
    """Restarts the script in a new network namespace. Uncaught exceptions exit with 2."""
    if "DEED_PRIVATE_NETWORK" not in os.environ:
        command = ["unshare", "--net", *([] if os.geteuid() == 0 else ["--map-root-user"])]
        if subprocess.run([*command, "true"], check=False).returncode != 0:
            exit_with_setup_error("cannot create a network namespace")
        os.execvpe(
            "unshare",
            [*command, sys.executable, "-u", *sys.argv],
            os.environ | {"DEED_PRIVATE_NETWORK": "1"},
        )
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.excepthook = lambda *exception: (traceback.print_exception(*exception), os._exit(2))


def exit_with_setup_error(message):
    print(f"SETUP ERROR: {message}")
    sys.exit(2)


def report_result(has_bug, message):
    print(f"{'FINDING' if has_bug else 'OK'}: {message}")
    sys.exit(1 if has_bug else 0)


def run_shell(script, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def get_percentile(values, fraction):
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))] if values else math.nan


def format_window(window):
    return (
        f"{window.committed_per_second:.0f} of {window.offered_per_second:.0f} publishes/s, "
        f"p50 {window.p50_ms:.0f} ms, p99 {window.p99_ms:.0f} ms"
    )


class Fleet(contextlib.ExitStack):
    """Node `index` runs on machine `index % machine_count`. `node_cores` is a taskset CPU list."""

    def __init__(
        self,
        node_count,
        machine_count=1,
        link_mbit=None,
        node_options=(),
        emulator_options=(),
        store_shard_count=1,
        node_cores=None,
        zone_count=0,
        queue_ms=50,
    ):
        super().__init__()
        self.node_count, self.machine_count, self.link_mbit = node_count, machine_count, link_mbit
        self.node_options, self.emulator_options, self.queue_ms = (
            node_options,
            emulator_options,
            queue_ms,
        )
        self.store_shard_count, self.node_cores, self.zone_count = (
            store_shard_count,
            node_cores,
            zone_count,
        )
        self.processes, self.nodes, self.connections, self.samples = [], {}, {}, []
        self.is_stopped = threading.Event()

    def __enter__(self):
        super().__enter__()
        try:
            self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
            self.callback(self.kill_processes)
            self.environment = {
                "PATH": os.environ["PATH"],
                "HOME": str(self.directory),
                "AWS_EC2_METADATA_DISABLED": "true",
                "AWS_REGION": "us-east-1",
                "AWS_ACCESS_KEY_ID": "store-key",
                "AWS_SECRET_ACCESS_KEY": STORE_SECRET,
                "DEED_TOKEN": TOKEN,
                "DEED_EMULATOR_TOKEN": STORE_SECRET,
            }
            self.create_machines()
            self.start_store()
            self.start_node(0)
            with concurrent.futures.ThreadPoolExecutor(8) as executor:
                list(executor.map(self.start_node, range(1, self.node_count)))
        except BaseException:
            self.close()
            raise
        return self

    def kill_processes(self):
        self.is_stopped.set()
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        if "DEED_LOG_DIRECTORY" in os.environ:
            run_shell(f"mkdir -p $DEED_LOG_DIRECTORY; cp {self.directory}/* $DEED_LOG_DIRECTORY")
            Path(os.environ["DEED_LOG_DIRECTORY"], "samples.json").write_text(
                json.dumps(self.samples)
            )

    def start_process(self, name, command, environment=None):
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(
                list(map(str, command)),
                stdout=subprocess.PIPE,
                stderr=log,
                env=self.environment | (environment or {}),
            )
        self.processes.append(process)
        return process

    def create_machines(self):
        run_shell(
            "ip link set lo up; for n in 1 2; do ip link add name bridge$n type bridge; "
            "ip address add 10.$n.0.254/24 dev bridge$n; ip link set bridge$n up; done"
        )
        self.machine_prefixes, self.machine_pids = [], []
        for machine in range(self.machine_count):
            holder = self.start_process(
                "machine", ["unshare", "--net", "sh", "-c", "echo; exec sleep 900"]
            )
            holder.stdout.readline()
            prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
            self.machine_prefixes.append(prefix)
            self.machine_pids.append(holder.pid)
            run_shell(
                f"for n in 1 2; do ip link add name port${{n}}m{machine} type veth peer name "
                "link$n netns "
                f"{holder.pid}; ip link set port${{n}}m{machine} master bridge$n up; done"
            )
            run_shell(
                f"ip link set lo up; for n in 1 2; do ip address add 10.$n.0.{machine + 1}/24 "
                "dev link$n; "
                "ip link set link$n up; done",
                prefix,
            )
            if self.link_mbit:
                self.limit_link(machine, self.link_mbit)

    def limit_link(self, machine, link_mbit):
        limit = f"root tbf rate {link_mbit}mbit burst 256k latency {self.queue_ms}ms"
        run_shell(f"tc qdisc replace dev port1m{machine} {limit}")
        run_shell(f"tc qdisc replace dev link1 {limit}", self.machine_prefixes[machine])

    def set_partition(self, machines):
        """Drops the packets between `machines` and all other machines. An empty list ends the
        partition.
        """
        for machine, prefix in enumerate(self.machine_prefixes):
            others = ", ".join(
                f"10.1.0.{other + 1}"
                for other in range(self.machine_count)
                if (other in machines) != (machine in machines)
            )
            rules = (
                f"table ip partition {{ chain input {{ type filter hook input priority 0; "
                f"ip saddr {{ {others} }} drop; }}; }}"
                if others
                else ""
            )
            subprocess.run(
                [*prefix, "nft", "-f", "-"],
                input=f"flush ruleset\n{rules}\n",
                text=True,
                check=True,
            )

    def start_store(self):
        self.store_addresses = [
            f"{STORE_HOST}:{9000 + index}" for index in range(self.store_shard_count)
        ]
        shard_options = [
            word for address in self.store_addresses for word in ("--shard", f"http://{address}")
        ]
        self.store_processes = [
            self.start_process(
                f"store-{index}",
                [
                    BIN_DIRECTORY / "deed-emulator",
                    "--listen",
                    address,
                    "--access-key-id",
                    "store-key",
                    "--secret-access-key",
                    STORE_SECRET,
                    "--threads",
                    max(2, 4 // self.store_shard_count),
                    *self.emulator_options,
                    *(
                        [*shard_options, "--shard-index", index]
                        if self.store_shard_count > 1
                        else []
                    ),
                ],
            )
            for index, address in enumerate(self.store_addresses)
        ]
        for process in self.store_processes:
            if not process.stdout.readline():
                exit_with_setup_error((self.directory / "store-0.log").read_text())

    def get_node_address(self, index):
        return f"10.2.0.{index % self.machine_count + 1}:{10000 + index}"

    def start_node(self, index, is_required=True):
        machine = index % self.machine_count
        self.nodes[index] = process = self.start_process(
            f"node-{index}",
            [
                *self.machine_prefixes[machine],
                *(["taskset", "-c", self.node_cores] if self.node_cores else []),
                BIN_DIRECTORY / "deed",
                "node",
                "--server-id",
                f"server-{index}",
                "--pool",
                "s3://deed/pool",
                "--endpoint",
                f"http://{self.store_addresses[index % self.store_shard_count]}",
                "--listen",
                self.get_node_address(index),
                "--peer-listen",
                f"10.1.0.{machine + 1}:{11000 + index}",
                *self.node_options,
                *(["--zone", f"zone-{machine % self.zone_count}"] if self.zone_count else []),
            ],
            {"AWS_ACCESS_KEY_ID": f"store-key.server-{index}"},
        )
        is_ready = bool(process.stdout.readline())
        if is_required and not is_ready:
            exit_with_setup_error((self.directory / f"node-{index}.log").read_text())
        return is_ready

    def restart_node(self, index, signal_number=signal.SIGTERM):
        """Starts the node again until it is ready, as a service manager would."""
        self.nodes[index].send_signal(signal_number)
        self.nodes[index].wait()
        while not self.is_stopped.is_set() and not self.start_node(index, is_required=False):
            print(f"node {index} exited during its start")

    def send_request(self, address, method, path, body=None, timeout_s=10, headers=None):
        secret = STORE_SECRET if address in self.store_addresses else TOKEN
        with contextlib.closing(
            http.client.HTTPConnection(address, timeout=timeout_s)
        ) as connection:
            connection.request(
                method, path, body, {"Authorization": f"Bearer {secret}", **(headers or {})}
            )
            response = connection.getresponse()
            return response.status, response.read()

    def configure_store(self, endpoint_name, settings):
        for address in self.store_addresses:
            status, reply = self.send_request(
                address, "PUT", f"/_emulator/{endpoint_name}", json.dumps(settings)
            )
            assert status in (200, 204), reply

    def get_node_status(self, index):
        """Returns None if the node does not answer within 2 s. Keeps its connection open, as the
        manual advises.
        """
        connection = self.connections.setdefault(
            index, http.client.HTTPConnection(self.get_node_address(index), timeout=2)
        )
        try:
            connection.request("GET", "/v1/status", headers={"Authorization": f"Bearer {TOKEN}"})
            response = connection.getresponse()
            body = response.read()
            return json.loads(body) if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            connection.close()
            return None

    def start_load(self, rate, duration_s, workload, *options, name="bench"):
        """Times are seconds since the start of the first load."""
        workload_path = self.directory / f"{name}-workload.json"
        workload_path.write_text(json.dumps(workload))
        start_time_ms = int(time.time() * 1000) + 1500
        node_options = [
            word
            for index in range(self.node_count)
            for word in ("--node", f"http://{self.get_node_address(index)}")
        ]
        process = self.start_process(
            name,
            [
                BIN_DIRECTORY / "deed",
                "bench",
                *node_options,
                "--rate",
                rate,
                "--duration",
                duration_s,
                "--workload",
                workload_path,
                "--start-time-ms",
                start_time_ms,
                "--publishes",
                self.directory / f"{name}-publishes.csv",
                "--resolves",
                self.directory / f"{name}-resolves.csv",
                "--settle-timeout",
                10,
                "--verify-parts",
                20,
                "--timeline",
                self.directory / f"{name}-timeline.jsonl",
                "--verify-timeout",
                5,
                "--threads",
                3,
                "--json",
                *options,
            ],
        )
        if name == "bench":
            self.load, self.start_time = (
                process,
                time.monotonic() + start_time_ms / 1000 - time.time(),
            )
            threading.Thread(target=self.record_samples, args=(duration_s,), daemon=True).start()
        return process

    def get_time(self):
        return time.monotonic() - self.start_time

    def sleep_until(self, time_s):
        time.sleep(max(0, time_s - self.get_time()))

    def record_samples(self, duration_s):
        with concurrent.futures.ThreadPoolExecutor(self.node_count) as executor:
            for time_s in range(0, duration_s + 1, 5):
                if self.is_stopped.wait(max(0, time_s - self.get_time())):
                    return
                self.samples.append(
                    {
                        "time_s": time_s,
                        **self.measure_processes(),
                        "store": self.get_store_counts(),
                        "statuses": list(
                            executor.map(self.get_node_status, range(self.node_count))
                        ),
                    }
                )

    def get_store_counts(self):
        counts = collections.Counter()
        for address in self.store_addresses:
            with contextlib.suppress(OSError, http.client.HTTPException):
                statistics = json.loads(
                    self.send_request(address, "GET", "/_emulator/stats", timeout_s=0.5)[1]
                )
                counts.update(
                    statistics["requests"]
                    | {
                        key: statistics[key]
                        for key in (
                            "object_count",
                            "stored_bytes",
                            "uploaded_bytes",
                            "downloaded_bytes",
                        )
                    }
                )
        return counts

    def measure_processes(self):
        usage = {
            "rss_mib": [],
            "descriptor_counts": [],
            "cpu_s": [],
            "sent_bytes": [],
            "received_bytes": [],
        }
        for index in range(self.node_count):
            fields, descriptor_count = [0] * 24, 0
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{self.nodes[index].pid}/stat").read_text().split()
                descriptor_count = len(os.listdir(f"/proc/{self.nodes[index].pid}/fd"))
            usage["rss_mib"].append(int(fields[23]) // 256)
            usage["cpu_s"].append((int(fields[13]) + int(fields[14])) / 100)
            usage["descriptor_counts"].append(descriptor_count)
        for pid in self.machine_pids:
            fields = Path(f"/proc/{pid}/net/dev").read_text().split("link1:")[1].split()
            usage["received_bytes"].append(int(fields[0]))
            usage["sent_bytes"].append(int(fields[8]))
        return usage | {"load_average": os.getloadavg()[0]}

    def finish_load(self):
        output = self.load.communicate()[0]
        if not output:
            exit_with_setup_error((self.directory / "bench.log").read_text())
        self.report = json.loads(output)
        self.timeline = list(
            map(json.loads, (self.directory / "bench-timeline.jsonl").read_text().splitlines())
        )
        self.calls = {}
        for kind in ("publishes", "resolves"):
            with (self.directory / f"bench-{kind}.csv").open() as file:
                self.calls[kind] = [
                    (
                        float(row["start_ms"]) / 1000,
                        float(row["latency_us"]) / 1000,
                        row["is_successful"] in ("1", "true"),
                        int(row["node"]),
                        row["table"],
                    )
                    for row in csv.DictReader(file)
                ]
        if IS_VERBOSE:
            self.print_timeline()
        print(
            {
                key: self.report[key]
                for key in (
                    "violation_count",
                    "unresolved_count",
                    "aborted_count",
                    "shed_count",
                    "error_count",
                    "failed_read_count",
                    "generator_lag_p99_ms",
                )
            }
        )
        for violation in self.report["violations"][:3]:
            print(violation)

    def measure_window(self, start_s, end_s, kind="publishes", nodes=None):
        """Latencies are of the calls that started in the window, and the committed rate of those
        that ended in it.
        """
        calls = [call for call in self.calls[kind] if nodes is None or call[3] in nodes]
        latencies = [call[1] for call in calls if start_s <= call[0] < end_s]
        committed_count = sum(
            call[2] and start_s <= call[0] + call[1] / 1000 < end_s for call in calls
        )
        return Window(
            len(latencies) / (end_s - start_s),
            committed_count / (end_s - start_s),
            get_percentile(latencies, 0.5),
            get_percentile(latencies, 0.99),
            max(latencies, default=math.nan),
        )

    def sum_timeline(self, field_name, start_s, end_s):
        return sum(row[field_name] for row in self.timeline[start_s:end_s])

    def sum_counter_increases(self, start_s, end_s):
        samples = [sample for sample in self.samples if start_s <= sample["time_s"] <= end_s]
        increases = collections.Counter()
        for index in range(self.node_count):
            counters = [
                collections.Counter(sample["statuses"][index]["counters"])
                for sample in samples
                if sample["statuses"][index]
            ]
            for before, after in zip(counters, counters[1:], strict=False):
                increases += after if before - after else after - before
        return increases

    def count_store_requests(self, start_s, end_s):
        counts = {
            sample["time_s"]: sum(
                sample["store"].get(method, 0) for method in ("GET", "PUT", "HEAD", "LIST")
            )
            for sample in self.samples
        }
        return (counts.get(end_s, math.nan) - counts.get(start_s, math.nan)) / (end_s - start_s)

    def print_timeline(self):
        print(
            "time offered commits    p50    p99 resolve99 store/s txMbit rxMbit cores maxRSS "
            "maxFD storeMB degraded "
            "leaders terms forwarded pingfail load seals retries failedReads"
        )
        for before, after in zip(self.samples, self.samples[1:], strict=False):
            start_s, end_s = before["time_s"], after["time_s"]
            window, counters = (
                self.measure_window(start_s, end_s),
                self.sum_counter_increases(start_s, end_s),
            )
            statuses = [status for status in after["statuses"] if status]
            increases = {
                key: [
                    max(0, new - old) / 5 for old, new in zip(before[key], after[key], strict=False)
                ]
                for key in ("sent_bytes", "received_bytes", "cpu_s")
            }
            print(
                f"{start_s:4} {window[0]:7.0f} {window[1]:7.0f} {window[2]:6.0f} {window[3]:6.0f} "
                f"{self.measure_window(start_s, end_s, 'resolves').p99_ms:9.0f} "
                f"{self.count_store_requests(start_s, end_s):7.0f} "
                f"{max(increases['sent_bytes']) * 8e-6:6.0f} "
                f"{max(increases['received_bytes']) * 8e-6:6.0f} {sum(increases['cpu_s']):5.1f} "
                f"{max(after['rss_mib']):6} {max(after['descriptor_counts']):5} "
                f"{after['store'].get('stored_bytes', 0) >> 20:7} "
                f"{sum(bool(status.get('degraded')) for status in statuses):8} "
                f"{sum(bool(status['led_namespaces']) for status in statuses):7} "
                f"{counters['node.terms_bound']:5} "
                f"{counters['node.operations_forwarded'] // 5:9} "
                f"{counters['node.ping_failures']:8} "
                f"{after['load_average']:4.0f} {counters['node.leaders_fenced']:5} "
                f"{self.sum_timeline('retry_count', start_s, end_s):7} "
                f"{self.sum_timeline('failed_read_count', start_s, end_s):7}"
            )


LIMITED_FLEET_RATE = 750


def create_limited_fleet(link_mbit, store_shard_count=1):
    """24 nodes on 6 machines. The short retention only bounds the emulator's memory."""
    return Fleet(
        24,
        6,
        link_mbit,
        ["--gc-retention", 20, "--gc-interval", 10],
        store_shard_count=store_shard_count,
        zone_count=3,
    )


def start_reference_load(fleet, duration_s, *options, rate=LIMITED_FLEET_RATE):
    """Without repeated segments, 750 parts/s need about 100 Mbit/s per machine. The rate rises for
    12 s.
    """
    ramp_options = [
        word for second in range(12) for word in ("--rate-change", second, 1, (second + 1) / 13)
    ]
    fleet.start_load(rate, duration_s, {"lifetime_s": 10}, *ramp_options, *options)


def report_collapse(fleet, fault_name, fault_end_s):
    """The fault starts at 30 s. A fleet that has recovered passes, and so does one whose backlog
    drains at 15% of the load or more.
    """
    fleet.finish_load()
    start_s, end_s = fault_end_s + 60, fault_end_s + 90
    before, after = fleet.measure_window(20, 26), fleet.measure_window(start_s, end_s)
    if before.p50_ms > 200 or before.committed_per_second < 0.9 * before.offered_per_second:
        exit_with_setup_error(
            f"the fleet does not carry its load before the fault: {format_window(before)}"
        )
    committed_rate = fleet.sum_timeline("committed_part_count", start_s, end_s) / 30
    counters = fleet.sum_counter_increases(start_s, end_s)
    print(f"before: {format_window(before)}")
    print(
        f"at the end, per second: {counters['node.terms_bound'] / 30:.1f} leader changes, "
        f"{counters['node.ping_failures'] / 30:.1f} failed pings, "
        f"{counters['store.bytes_received'] / 30e6:.0f} MB read "
        f"from the store, of which {counters['data.downloaded_bytes'] / 30e6:.0f} MB for clients"
    )
    report_result(
        after.p50_ms > 2000 and committed_rate < 1.15 * LIMITED_FLEET_RATE,
        f"60 to 90 s after {'no fault' if IS_CONTROL else fault_name}: {committed_rate:.0f} of "
        f"{LIMITED_FLEET_RATE} parts/s commit, p50 {after.p50_ms:.0f} ms, p99 {after.p99_ms:.0f} "
        "ms",
    )
