"""Times the Python client against a bare HTTP request and the C++ library, on the s3 model."""

import contextlib
import http.client
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path[:0] = [
    str(Path(__file__).resolve().parents[2] / p) for p in ("clients/python", "tests/e2e", "scripts")
]

from client_fixtures import create_client, expect_committed  # noqa: E402
from harness import (  # noqa: E402
    BINARY_DIRECTORY,
    Cluster,
    create_environment,
    create_files,
    create_tar,
    format_path,
)

# The file count, the bytes of each file and the number of samples.
CASES = [(10, 1 << 10, 400), (1000, 1 << 10, 300), (16, 4 << 20, 30)]


def time_call(samples, name, function, *arguments):
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    result = function(*arguments)
    samples.setdefault(name, []).append(time.perf_counter() - start_time)
    samples.setdefault(f"{name}_cpu", []).append(time.process_time() - start_cpu_time)
    return result


def send_bare_request(connection, method, path, body=None):
    connection.request(method, path, body)
    response = connection.getresponse()
    content = response.read()
    assert response.status == 200, content
    return content


def measure_clients(url, file_count, file_bytes, sample_count):
    """Alternates the two clients. Every part has new bytes, so nothing is deduplicated."""
    samples, namespace = {}, f"python_{file_count}"
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    with create_client(url) as client, contextlib.closing(connection):
        for index in range(sample_count):
            path = format_path(namespace, "parts", f"http_{index}")
            archive = create_tar(create_files(file_count, file_bytes))
            time_call(samples, "http_publish", send_bare_request, connection, "PUT", path, archive)
            time_call(samples, "http_read", send_bare_request, connection, "GET", f"{path}/archive")
            name, files = f"python_{index}", create_files(file_count, file_bytes)
            outcome = time_call(samples, "python_publish", client.publish, namespace, name, files)
            expect_committed(outcome)
            part = client.resolve(namespace, name)
            assert time_call(samples, "python_read", client.read_part, part) == files
    return {name: round(1000 * statistics.median(values), 2) for name, values in samples.items()}


def measure_library(cluster, file_count, file_bytes, sample_count):
    command = [BINARY_DIRECTORY / "deed-library-bench", "publish", "--concurrency", 1]
    command += ["--files", file_count, "--part-bytes", file_count * file_bytes]
    command += ["--parts", sample_count, "--namespace", "library"]
    env = {"DEED_POOL": f"s3://deed/library_{file_count}", "AWS_ENDPOINT_URL": cluster.endpoint}
    output = subprocess.check_output(map(str, command), env=create_environment(cluster.env | env))
    return {"library_publish": round(json.loads(output)["p50_ms"], 2)}


def main():
    for case in CASES:
        with tempfile.TemporaryDirectory() as directory:
            cluster = Cluster(Path(directory), 1, "--latency", "s3", "--in-memory")
            try:
                medians_ms = measure_clients(cluster.nodes[0].url, *case)
                medians_ms |= measure_library(cluster, *case)
            finally:
                cluster.stop()
        print(f"{case[0]} files of {case[1]} bytes, load average {os.getloadavg()[0]:.0f}:")
        print(json.dumps(medians_ms), flush=True)


if __name__ == "__main__":
    main()
