"""A store and its nodes on fixed ports, which need a network namespace of their own."""

import asyncio
import contextlib
import functools
import json
import os
import signal
import ssl
import subprocess
import time
from pathlib import Path

from _deployment import GATEWAY_CREDENTIALS, STORE_CREDENTIALS, send_s3_request
from cluster_access import create_certificate
from permitted_errors import INFINITY, PermittedErrors

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
ZONAL_BUCKETS = [f"deed--az{number}--x-s3" for number in (1, 2, 3)]
STORE_PORT, API_PORT, GATEWAY_PORT, PEER_PORT = 9000, 9100, 9200, 9300
FIRST_GROUP_ID = 2000  # Packet filters recognize the sockets of a node by its group id.
ENDPOINT = f"http://127.0.0.1:{STORE_PORT}"
EXIT_TIMEOUT_S = 45
CERTIFICATE_VARIABLE = "HISTORY_CERTIFICATE_FILE"  # Set by --tls, also for the client processes.


@functools.cache
def get_tls_context():
    certificate_path = os.environ.get(CERTIFICATE_VARIABLE)
    return ssl.create_default_context(cafile=certificate_path) if certificate_path else None


def get_api_url(index):
    return f"{'https' if get_tls_context() else 'http'}://127.0.0.1:{API_PORT + index}"


def get_minio_command():
    options = ["--address", f"127.0.0.1:{STORE_PORT}", "--certs-dir", "certs"]
    return [REPOSITORY_ROOT / ".tools/bin/minio", "server", *options, "data"]


def get_seaweedfs_command(directory):
    credentials = {"accessKey": STORE_CREDENTIALS[0], "secretKey": STORE_CREDENTIALS[1]}
    identity = {"name": "test", "actions": ["Admin"], "credentials": [credentials]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    return [
        *(REPOSITORY_ROOT / ".tools/bin/weed", "server", f"-dir={directory}"),
        *("-ip=127.0.0.1", "-ip.bind=127.0.0.1"),
        *("-master.port=7433", "-master.telemetry=false", "-master.volumeSizeLimitMB=64"),
        *("-volume.port=7434", "-volume.max=32", "-volume.minFreeSpace=0"),
        *("-filer", "-filer.port=7435", f"-filer.localSocket={directory}/filer.sock"),
        *("-s3", f"-s3.port={STORE_PORT}", "-s3.port.iceberg=0", "-s3.config=s3.json"),
        f"-s3.localSocket={directory}/s3.sock",
    ]


class Cluster:
    def __init__(self, options, directory):
        self.options, self.directory = options, directory
        self.store, self.nodes = None, [None] * options.nodes
        self.busy_indexes = set()  # Nodes that a fault has stopped or paused.
        self.unexpected_exits = []
        self.environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(directory),
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": self.get_access_key("command"),
            "AWS_SECRET_ACCESS_KEY": STORE_CREDENTIALS[1],
            "DEED_S3_ACCESS_KEY_ID": GATEWAY_CREDENTIALS[0],
            "DEED_S3_SECRET_ACCESS_KEY": GATEWAY_CREDENTIALS[1],
            "DEED_S3_ALLOW_SHORT_RETENTION": "true",
        }
        self.older_indexes = set(range(options.nodes) if options.older_bin_directory else ())
        self.older_nodes_end_time = INFINITY if self.older_indexes else 0
        self.upgrade_start_time = self.upgrade_end_time = INFINITY
        self.permitted_errors = PermittedErrors(self)
        self.select_programs(options.older_bin_directory or options.bin_directory)

    def get_access_key(self, client_name):
        """The emulator selects fault rules by the suffix of the key."""
        suffix = f".{client_name}" if self.options.store == "emulator" else ""
        return STORE_CREDENTIALS[0] + suffix

    def is_fenced(self, index):
        """Returns whether the node has an older release than its pool, so that its calls fail."""
        return index in self.older_indexes and self.bin_directory == self.options.bin_directory

    def select_programs(self, bin_directory):
        """Sets the link through which all later nodes and commands start."""
        self.bin_directory = bin_directory
        (self.directory / "deed.new").symlink_to(bin_directory.resolve() / "deed")
        (self.directory / "deed.new").rename(self.directory / "deed")

    def start_real_store(self):
        """Starts MinIO or SeaweedFS on its data directory, which may exist already."""
        directory = self.directory / "store"
        directory.mkdir(exist_ok=True)
        is_minio = self.options.store == "minio"
        command = get_minio_command() if is_minio else get_seaweedfs_command(directory)
        environment = {
            "PATH": os.defpath,
            "HOME": str(directory),
            "AWS_EC2_METADATA_DISABLED": "true",
            "MINIO_ROOT_USER": STORE_CREDENTIALS[0],
            "MINIO_ROOT_PASSWORD": STORE_CREDENTIALS[1],
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_IDLE_TIMEOUT": "5s",
        }
        with open(self.directory / "store.log", "ab") as log:
            self.store = subprocess.Popen(
                command, cwd=directory, stdout=log, stderr=log, env=environment
            )
        for _ in range(300):
            with contextlib.suppress(OSError):
                if send_s3_request(ENDPOINT, STORE_CREDENTIALS, "PUT", "/deed")[0] in (200, 409):
                    return
            time.sleep(0.2)
        raise TimeoutError(f"{self.options.store} did not start")

    def start_emulator(self):
        command = [self.options.bin_directory / "deed-emulator", "--threads", "2"]
        command += ["--listen", f"127.0.0.1:{STORE_PORT}", "--latency", self.options.latency]
        for name in ["deed", *ZONAL_BUCKETS]:
            command += ["--bucket", name]
        self.store = subprocess.Popen(command, stdout=subprocess.PIPE, env=self.environment)
        self.store.stdout.readline()

    def enable_tls(self):
        certificate_path, key_path = create_certificate(self.directory, "node")
        self.options.node_options += ["--tls-certificate-file", certificate_path]
        self.options.node_options += ["--tls-key-file", key_path]
        for environment in (os.environ, self.environment):
            environment[CERTIFICATE_VARIABLE] = str(certificate_path)

    def start_cluster(self):
        if self.options.tls:
            self.enable_tls()
        if self.options.store == "emulator":
            self.start_emulator()
        else:
            self.start_real_store()
        self.start_nodes_and_wait([0])
        if self.options.zonal:
            command = self.get_command("zonal", "enable", *ZONAL_BUCKETS)
            subprocess.run(command, env=self.environment, check=True, stdout=subprocess.DEVNULL)
        self.start_nodes_and_wait(range(1, len(self.nodes)))

    def start_nodes_and_wait(self, indexes):
        processes = {index: self.start_node(index, subprocess.PIPE) for index in indexes}
        for index, process in processes.items():
            if not process.stdout.readline():
                log = (self.directory / f"n{index}.log").read_text()
                raise ChildProcessError(f"node {index} exited during its start: {log}")

    def get_command(self, *arguments):
        pool_options = ["--pool", "s3://deed/pool", "--endpoint", ENDPOINT]
        return [self.directory / "deed", *arguments, *pool_options]

    def set_clock_offset(self, index, offset_s):
        self.permitted_errors.record_clock_offset(index, offset_s)
        (self.directory / f"clock{index}.new").write_text(f"{offset_s:+}\n")
        (self.directory / f"clock{index}.new").rename(self.directory / f"clock{index}")

    def get_node_environment(self, index):
        environment = self.environment | {"AWS_ACCESS_KEY_ID": self.get_access_key(f"n{index}")}
        if self.options.has_clock_errors:
            if not (clock_path := self.directory / f"clock{index}").exists():
                self.set_clock_offset(index, 0)
            environment |= {
                "LD_PRELOAD": "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1",
                "FAKETIME_TIMESTAMP_FILE": str(clock_path),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            }
        elif self.options.sanitizer_library:
            environment |= {
                "LD_PRELOAD": self.options.sanitizer_library,
                "ASAN_OPTIONS": "detect_leaks=0:max_free_fill_size=65536:abort_on_error=1"
                ":malloc_context_size=0",
            }
        return environment

    def start_node(self, index, output=subprocess.DEVNULL):
        command = self.get_command(
            *("node", "--server-id", f"n{index}", "--zone", f"z{index % self.options.zones}"),
            *("--listen", f"127.0.0.1:{API_PORT + index}"),
            *("--s3-listen", f"127.0.0.1:{GATEWAY_PORT + index}"),
            *("--peer-listen", f"127.0.0.1:{PEER_PORT + index}"),
            *self.options.node_options,
        )
        if self.options.disk_cache:
            command += ["--cache-directory", self.directory / f"cache{index}"]
            command += ["--cache-directory-limit", "16MiB"]
        with open(self.directory / f"n{index}.log", "ab") as log:
            self.nodes[index] = subprocess.Popen(
                command,
                stdout=output,
                stderr=log,
                env=self.get_node_environment(index),
                group=FIRST_GROUP_ID + index,
            )
        return self.nodes[index]

    async def stop_node(self, index, signal_number):
        process = self.nodes[index]
        process.send_signal(signal_number)
        deadline = time.time() + EXIT_TIMEOUT_S
        while process.poll() is None:
            await asyncio.sleep(0.05)
            if time.time() > deadline:
                description = (
                    f"no exit {EXIT_TIMEOUT_S} s after {signal.Signals(signal_number).name}"
                )
                self.unexpected_exits.append((time.time(), index, description))
                process.kill()
                process.wait()
        if process.returncode not in (0, 1, -signal_number):
            self.unexpected_exits.append((time.time(), index, process.returncode))

    async def restart_node(self, index, signal_number, downtime_s):
        await self.stop_node(index, signal_number)
        await asyncio.sleep(downtime_s)
        self.start_node(index)
        await asyncio.sleep(0.7)

    def stop_cluster(self):
        for process in filter(None, [*self.nodes, self.store]):
            process.kill()
            process.wait()

    async def run_command(self, *arguments, timeout_s=120, input_text=""):
        """Returns the exit code and both outputs. The code is None after a kill at `timeout_s`."""
        process = await asyncio.create_subprocess_exec(
            *self.get_command(*arguments),
            env=self.environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        try:
            async with asyncio.timeout(timeout_s):
                output, errors = await process.communicate(input_text.encode())
        except (TimeoutError, asyncio.CancelledError):
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
            return None, "", "timeout"
        if process.returncode < 0:
            self.unexpected_exits.append(
                (time.time(), arguments, process.returncode, repr(errors[-1000:]))
            )
        return process.returncode, output.decode(errors="replace"), errors.decode(errors="replace")

    async def supervise_nodes(self):
        """Records and restarts each node that exits without a fault."""
        while True:
            await asyncio.sleep(0.3)
            for index, process in enumerate(self.nodes):
                if index not in self.busy_indexes and process.poll() is not None:
                    self.unexpected_exits.append((time.time(), index, process.returncode))
                    self.start_node(index)
