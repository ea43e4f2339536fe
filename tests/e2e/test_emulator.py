"""The deed-emulator process, driven by the AWS CLI and by a signer that shares no code with it."""

import concurrent.futures
import contextlib
import hashlib
import http.client
import itertools
import json
import os
import subprocess

import pytest
from harness import (
    BINARY_DIRECTORY,
    TIMEOUT_S,
    create_environment,
    read_directory,
    send_request,
    wait_until,
    write_directory,
)
from signed_request import sign_request

EMULATOR = str(BINARY_DIRECTORY.resolve() / "deed-emulator")
ACCESS_KEY_ID = "deed-access-key"
SECRET_ACCESS_KEY = "deed-secret-key"
CREATE = {"if-none-match": "*"}


def create_command(*arguments, listen_address="127.0.0.1:0"):
    return [EMULATOR, "--listen", listen_address, *map(str, arguments)]


class Emulator:
    def __init__(self, process):
        self.process = process
        self.endpoint = json.loads(process.stdout.readline())["endpoint"]
        self.host = self.endpoint.removeprefix("http://")

    def get_env(self, client=None):
        return {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": f"{ACCESS_KEY_ID}.{client}" if client else ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
        }

    def request(self, method, key, body=b"", headers=None, query="", client=None):
        path = f"/deed/{key}"
        target = f"{path}?{query}" if query else path
        signed = sign_request(self.get_env(client), method, target, body)
        return send_request(self.endpoint, method, target, body, signed | (headers or {}))

    def start_put(self, key, body):
        """Sends a PUT and returns its connection without reading the response."""
        connection = http.client.HTTPConnection(self.host, timeout=TIMEOUT_S)
        headers = sign_request(self.get_env(), "PUT", f"/deed/{key}", body)
        connection.request("PUT", f"/deed/{key}", body, headers)
        return connection

    def wait_for_object(self, key):
        wait_until(lambda: self.request("HEAD", key).status == 200)

    def put_faults(self, settings):
        return send_request(self.endpoint, "PUT", "/_emulator/faults", json.dumps(settings))

    def set_faults(self, **settings):
        self.put_faults(settings).expect(200)

    def get_statistics(self, **query):
        return send_request(self.endpoint, "GET", "/_emulator/stats", **query).expect(200).json

    def run_aws(self, *arguments):
        credentials = {
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
            "AWS_DEFAULT_REGION": "us-east-1",
        }
        result = subprocess.run(
            ["/usr/bin/aws", "--endpoint-url", self.endpoint, *map(str, arguments)],
            env=create_environment(credentials),
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )
        assert result.returncode == 0, result
        return result.stdout


@pytest.fixture
def start_emulator():
    with contextlib.ExitStack() as cleanup:

        def start(*arguments, latency="none"):
            command = create_command("--threads", 2, "--latency", latency, *arguments)
            process = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            cleanup.callback(process.kill)
            return Emulator(process)

        yield start


@pytest.fixture
def emulator(start_emulator):
    return start_emulator()


def run_failing_emulator(*arguments, **options):
    result = subprocess.run(
        create_command(*arguments, **options), capture_output=True, timeout=TIMEOUT_S
    )
    assert result.returncode != 0
    return result.stderr.decode()


def test_sigterm_ends_the_process(emulator):
    emulator.process.terminate()
    assert emulator.process.wait(TIMEOUT_S) == 0


def test_invalid_options_name_their_cause():
    assert "--latency" in run_failing_emulator("--latency", "fast")
    assert "--secret-access-key" in run_failing_emulator(listen_address="0.0.0.0:0")
    assert "bucket name" in run_failing_emulator("--bucket", "../x")


@pytest.mark.parametrize(
    ("fault", "statuses", "is_applied"),
    [
        ("error_after_apply", {500}, True),
        ("error_before_apply", {409, 503}, False),
        ("duplicate_apply", {412}, True),
        ("spurious_412", {412}, False),
        ("throttle", {503}, False),
    ],
)
def test_write_fault(emulator, fault, statuses, is_applied):
    emulator.set_faults(**{fault: 1}, methods=["PUT"], seed=1)
    keys = [f"key{index}" for index in range(20)]
    assert {emulator.request("PUT", key, b"body", CREATE).status for key in keys} == statuses
    assert {emulator.request("GET", key).status for key in keys} == {200 if is_applied else 404}
    assert emulator.get_statistics()["faults"][fault] == len(keys)
    emulator.set_faults()
    emulator.request("PUT", "after", b"body", CREATE).expect(200)


def test_reset_after_apply(emulator):
    emulator.set_faults(reset_after_apply=1)
    with pytest.raises(ConnectionResetError):
        emulator.request("PUT", "key", b"body")
    assert emulator.request("GET", "key").body == b"body"


def test_drop_reply_keeps_the_connection_open(emulator):
    emulator.set_faults(drop_reply=1)
    with contextlib.closing(emulator.start_put("key", b"body")) as connection:
        emulator.wait_for_object("key")
        connection.sock.settimeout(0.2)
        with pytest.raises(TimeoutError):
            connection.getresponse()


def test_late_apply_outlives_its_connection(emulator):
    emulator.set_faults(late_apply=1, late_apply_ms=3_600_000)
    emulator.request("PUT", "later", b"body").expect(500)
    emulator.set_faults(late_apply=1, late_apply_ms=50)
    emulator.request("PUT", "sooner", b"body").expect(500)
    emulator.wait_for_object("sooner")
    emulator.request("GET", "later").expect(404)


def test_write_takes_effect_after_its_sender_disconnects(start_emulator):
    emulator = start_emulator(latency="s3")
    emulator.start_put("key", b"body").close()
    emulator.wait_for_object("key")


def test_read_faults(emulator):
    body = os.urandom(1000)
    emulator.request("PUT", "key", body).expect(200)
    emulator.set_faults(read_error=1)
    emulator.request("GET", "key").expect(500)
    emulator.set_faults(corrupt_read=1)
    corrupt_body = emulator.request("GET", "key").expect(200).body
    assert sum(a != b for a, b in zip(body, corrupt_body, strict=True)) == 1
    emulator.set_faults(truncated_read=1)
    with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
        emulator.request("GET", "key")
    emulator.set_faults()
    assert emulator.request("GET", "key").body == body


def test_rate_limit_answers_slow_down(emulator):
    emulator.set_faults(max_requests_per_second=0.001)
    emulator.request("PUT", "key").expect(200)
    assert b"<Code>SlowDown</Code>" in emulator.request("PUT", "key").expect(503).body


def test_rules_filter_by_client_and_key(emulator):
    rules = [{"client": "a", "spurious_412": 1}, {"key_prefix": "logs/", "error_after_apply": 1}]
    emulator.put_faults(rules).expect(200)
    emulator.request("PUT", "key", client="a").expect(412)
    emulator.request("PUT", "key", client="ab").expect(200)
    emulator.request("PUT", "logs/1").expect(500)


@pytest.mark.parametrize(
    "settings",
    [
        {"drop_replies": 1},
        {"drop_reply": 1.5},
        {"drop_reply": "1"},
        {"late_apply_ms": -1},
        {"methods": ["POST"]},
        {"client": 1},
        {"seed": -1},
    ],
)
def test_invalid_settings_are_named_and_change_nothing(emulator, settings):
    emulator.set_faults(spurious_412=1)
    assert next(iter(settings)) in emulator.put_faults(settings).expect(400).json["error"]
    emulator.put_faults([1]).expect(400)
    emulator.request("PUT", "key").expect(412)


def test_statistics_attribute_requests_to_prefixes(emulator):
    for key in ["pool/logs/a/1", "pool/logs/a/2", "pool/logs/a/2", "pool/blobs/b", "other/c"]:
        emulator.request("PUT", key, b"12345").expect(200)
    emulator.request("GET", "pool/blobs/b").expect(200)
    emulator.request("HEAD", "pool/blobs/missing").expect(404)
    emulator.request("GET", "", query="list-type=2&prefix=pool%2Flogs%2F").expect(200)
    emulator.request("DELETE", "pool/logs/a/1").expect(204)

    total = emulator.get_statistics()
    assert total["requests"] == {"PUT": 5, "GET": 1, "HEAD": 1, "LIST": 1, "DELETE": 1}
    assert (total["object_count"], total["stored_bytes"], total["deleted_object_count"]) == (
        3,
        15,
        1,
    )
    pool = emulator.get_statistics(prefix="pool")
    assert (pool["requests"]["PUT"], pool["object_count"]) == (4, 2)
    logs = pool["prefixes"]["pool/logs/"]
    assert logs["requests"] == {"PUT": 3, "GET": 0, "HEAD": 0, "LIST": 1, "DELETE": 1}
    send_request(emulator.endpoint, "GET", "/_emulator/stats", prefix="pool/logs/a/").expect(400)


def test_defect_switches(start_emulator):
    emulator = start_emulator("--ignore-conditions", "--versioned")
    for _ in range(2):
        emulator.request("PUT", "key", b"body", CREATE).expect(200)
    assert b"<Status>Enabled</Status>" in emulator.request("GET", "", query="versioning=").body


@pytest.mark.parametrize("is_durable", [False, True])
def test_one_of_many_racing_creates_wins(start_emulator, tmp_path, is_durable):
    emulator = start_emulator(*(["--data-dir", tmp_path] if is_durable else []))
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        for key in map(str, range(20)):
            bodies = [bytes([index]) for index in range(8)]
            futures = [executor.submit(emulator.request, "PUT", key, b, CREATE) for b in bodies]
            statuses = [future.result().status for future in futures]
            assert sorted(statuses) == [200] + [412] * 7
            assert emulator.request("GET", key).body == bodies[statuses.index(200)]


def test_data_directory_keeps_acknowledged_writes_after_sigkill(start_emulator, tmp_path):
    directory = tmp_path / "new" / "data"
    emulator = start_emulator("--data-dir", directory, "--bucket", "deed", "--bucket", "second")
    emulator.request("PUT", "../empty", headers={"content-type": "text/plain"}).expect(200)
    emulator.request("PUT", "deleted", b"body").expect(200)
    emulator.request("DELETE", "deleted").expect(204)
    assert "another emulator" in run_failing_emulator("--data-dir", directory)
    acknowledged = dict.fromkeys("abcd", -1)

    def overwrite_until_killed(key):
        with contextlib.suppress(OSError, http.client.HTTPException):
            for revision in itertools.count():
                emulator.request("PUT", key, b"%08d" % revision * 20_000).expect(200)
                acknowledged[key] = revision

    with concurrent.futures.ThreadPoolExecutor(len(acknowledged)) as executor:
        results = executor.map(overwrite_until_killed, acknowledged)
        try:
            wait_until(lambda: min(acknowledged.values()) >= 10)
        finally:
            emulator.process.kill()
        list(results)
    emulator.process.wait(TIMEOUT_S)

    restarted = start_emulator("--data-dir", directory)
    for key, revision in acknowledged.items():
        response = restarted.request("GET", key).expect(200)
        assert response.body in [b"%08d" % r * 20_000 for r in (revision, revision + 1)]
        assert response.headers["etag"] == f'"{hashlib.md5(response.body).hexdigest()}"'
        restarted.request("PUT", key, b"body", CREATE).expect(412)
    assert restarted.request("GET", "../empty").headers["content-type"] == "text/plain"
    restarted.request("GET", "deleted").expect(404)
    assert restarted.get_statistics()["stored_bytes"] == 4 * 160_000
    assert "second" in restarted.run_aws("s3", "ls")


def test_random_etags_distinguish_writes_of_equal_bytes(start_emulator):
    emulator = start_emulator("--random-etags", "--preallocate", "1MiB")
    first, second = (emulator.request("PUT", "key", b"body").headers["etag"] for _ in range(2))
    assert first != second
    assert emulator.request("GET", "key").headers["etag"] == second
    emulator.request("PUT", "key", b"next", {"if-match": first}).expect(412)
    emulator.request("PUT", "key", b"next", {"if-match": second}).expect(200)


def test_truncated_object_file_stops_the_start(start_emulator, tmp_path):
    emulator = start_emulator("--data-dir", tmp_path)
    emulator.request("PUT", "key", b"body").expect(200)
    emulator.process.terminate()
    emulator.process.wait(TIMEOUT_S)
    [path] = (tmp_path / "buckets" / "deed").iterdir()
    os.truncate(path, path.stat().st_size - 1)
    assert path.name in run_failing_emulator("--data-dir", tmp_path)


@pytest.mark.parametrize("is_durable", [False, True])
def test_aws_cli(start_emulator, tmp_path, is_durable):
    emulator = start_emulator(*(["--data-dir", tmp_path / "data"] if is_durable else []))
    files = {"multipart.bin": os.urandom(20 << 20), "empty": b"", "a b/c+d&é.txt": b"text"}
    source = write_directory(tmp_path / "source", files)
    emulator.run_aws("s3", "mb", "s3://copy")
    emulator.run_aws("s3", "sync", source, "s3://deed/prefix")
    assert emulator.run_aws("s3", "sync", source, "s3://deed/prefix") == ""
    listing = emulator.run_aws("s3", "ls", "s3://deed/prefix/")
    assert "PRE a b/" in listing
    assert f"{20 << 20} multipart.bin" in listing
    emulator.run_aws("s3", "cp", "--recursive", "s3://deed/prefix", "s3://copy")
    emulator.set_faults(short_list=1)
    emulator.run_aws("s3", "cp", "--recursive", "s3://copy", tmp_path / "output")
    assert read_directory(tmp_path / "output") == files
    emulator.run_aws("s3", "rm", "--recursive", "s3://deed")
    emulator.run_aws("s3", "rb", "--force", "s3://copy")
    assert emulator.get_statistics()["object_count"] == 0
