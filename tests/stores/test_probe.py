"""`deed probe` and a starting node against stores that are unsafe for a pool, or versioned."""

import contextlib
import json
import subprocess

import pytest
from fault_proxy import ProxyHandler, start_fault_proxy
from harness import BINARY_DIRECTORY, run_deed, run_node
from minio import ACCESS_KEY_ID, SECRET_ACCESS_KEY, LocalStore, start_minio
from seaweedfs import start_seaweedfs
from signed_request import list_objects

POOL = {"DEED_POOL": "s3://deed/pool"}


@contextlib.contextmanager
def start_emulator(*arguments):
    command = [BINARY_DIRECTORY / "deed-emulator", "--listen=127.0.0.1:0", *arguments]
    command += [f"--access-key-id={ACCESS_KEY_ID}", f"--secret-access-key={SECRET_ACCESS_KEY}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as emulator:
        try:
            yield LocalStore(json.loads(emulator.stdout.readline())["endpoint"], "deed", None)
        finally:
            emulator.kill()


def has_versioning_warning(store):
    result = run_deed("probe", "--json", env=store.env | POOL)
    is_reported = b"the bucket is versioned" in result.stdout + result.stderr
    assert (
        not is_reported or "the bucket is not versioned" not in json.loads(result.stdout)["passed"]
    )
    return is_reported


@pytest.mark.parametrize(
    ("defect", "expected_message"),
    [
        ("--ignore-conditions", "the store is unsafe for a pool"),
        ("--racing-creates-win", "create-if-absent admits one of several racing writers"),
    ],
)
def test_defective_store_is_refused(defect, expected_message):
    with start_emulator(defect) as store:
        for arguments in (["probe"], ["node", "--server-id=first", "--listen=127.0.0.1:0"]):
            result = run_deed(*arguments, "--json", env=store.env | POOL, exit_code=1)
            error = json.loads(result.stdout)
            assert error["error"] == "misconfigured"
            assert expected_message in error["message"]
        assert [key for key in list_objects(store.env | POOL) if "probe/" not in key] == []


class CachingHandler(ProxyHandler):
    def forward_request(self, body):
        if self.command != "GET" or "/probe/" not in self.path:
            return super().forward_request(body)
        cache = vars(self.server).setdefault("cache", {})
        key = (self.path, self.headers.get("Range"))
        reply = cache.get(key) or super().forward_request(body)
        if reply[0] in self.cached_statuses:
            cache[key] = reply
        return reply


class ObjectCachingHandler(CachingHandler):
    cached_statuses = (200, 206)


class AbsenceCachingHandler(CachingHandler):
    cached_statuses = (404,)


class EtagRewritingHandler(ProxyHandler):
    def send_reply(self, status, headers, body):
        headers = [
            (name, value[:-1] + '-gzip"' if name.lower() == "etag" else value)
            for name, value in headers
        ]
        super().send_reply(status, headers, body)


class BodyLimitingHandler(ProxyHandler):
    def forward_request(self, body):
        return (413, [], b"<html/>") if len(body) > 2**20 else super().forward_request(body)


@pytest.mark.parametrize(
    ("handler", "expected_message", "is_checked_at_start"),
    [
        (ObjectCachingHandler, "a replaced object", True),
        (AbsenceCachingHandler, "404 for an existing key", True),
        (EtagRewritingHandler, "rewrite ETags", True),
        (BodyLimitingHandler, "a write of one chunk", False),
    ],
)
def test_defective_proxy_is_refused(tmp_path, handler, expected_message, is_checked_at_start):
    (tmp_path / "file").write_bytes(b"1")
    with start_emulator() as store, start_fault_proxy(store.endpoint, 0) as proxy:
        proxy.RequestHandlerClass = handler
        run_deed("publish", "events", "part", tmp_path, env=store.env | POOL)
        node_arguments = ["node", "--server-id=first", "--listen=127.0.0.1:0"]
        for arguments in [["probe"]] + ([node_arguments] if is_checked_at_start else []):
            options = ["--json", "--endpoint", proxy.endpoint]
            result = run_deed(*arguments, *options, env=store.env | POOL, exit_code=1)
            assert expected_message in json.loads(result.stdout)["message"]


@pytest.mark.parametrize("start_store", [start_minio, start_seaweedfs])
def test_real_store_passes_until_a_lifecycle_rule_covers_the_pool(tmp_path, start_store):
    with start_store(tmp_path) as store:
        run_deed("probe", env=store.env | POOL)
        rule = {"ID": "daily", "Status": "Enabled", "Expiration": {"Days": 1}}
        for prefix, exit_code in (("other/", 0), ("pool/", 1)):
            rules = json.dumps({"Rules": [rule | {"Filter": {"Prefix": prefix}}]})
            arguments = ["--bucket", store.bucket, "--lifecycle-configuration", rules]
            result = store.run_aws("s3api", "put-bucket-lifecycle-configuration", *arguments)
            assert result.returncode == 0, result.stderr
            result = run_deed("probe", "--json", env=store.env | POOL, exit_code=exit_code)
        assert "has the action Expiration" in json.loads(result.stdout)["message"]


class ConfigurationDenyingHandler(ProxyHandler):
    def forward_request(self, body):
        if self.path.endswith(("?lifecycle=", "?versioning=")):
            return 403, [], b"<Error><Code>AccessDenied</Code></Error>"
        return super().forward_request(body)


def test_denied_lifecycle_rules_need_an_option(tmp_path):
    flag = "--accept-unreadable-lifecycle"
    (tmp_path / "file").write_bytes(b"1")
    with start_emulator() as store, start_fault_proxy(store.endpoint, 0) as proxy:
        proxy.RequestHandlerClass = ConfigurationDenyingHandler
        env = store.env | POOL
        run_deed("publish", "events", "first", tmp_path, env=env)
        endpoint = f"--endpoint={proxy.endpoint}"
        publish = ["publish", "events", "second", tmp_path]
        for arguments in (["probe"], publish, ["node", "--server-id=a", "--listen=127.0.0.1:0"]):
            result = run_deed(*arguments, endpoint, "--json", env=env, exit_code=1)
            assert flag in json.loads(result.stdout)["message"]
        run_deed("ls", "events", endpoint, env=env)
        run_deed(*publish, endpoint, flag, env=env)
        env["DEED_ACCEPT_UNREADABLE_LIFECYCLE"] = "true"
        report = run_deed("probe", endpoint, "--json", env=env).stdout
        assert b"lifecycle rules cannot be read" in report
        assert b"versioning cannot be read" in report


@pytest.mark.parametrize(("status", "code"), [(405, "MethodNotAllowed"), (404, "NotFound")])
def test_node_does_not_wait_for_a_store_without_the_lifecycle_request(tmp_path, status, code):
    class RejectingHandler(ProxyHandler):
        def forward_request(self, body):
            if self.path.endswith("?lifecycle="):
                return status, [], f"<Error><Code>{code}</Code></Error>".encode()
            return super().forward_request(body)

    flag = "--accept-unreadable-lifecycle"
    with start_emulator() as store, start_fault_proxy(store.endpoint, 0) as proxy:
        proxy.RequestHandlerClass = RejectingHandler
        arguments = ["--server-id=a", "--listen=127.0.0.1:0", f"--endpoint={proxy.endpoint}"]
        env = store.env | POOL
        assert flag.encode() in run_deed("node", *arguments, env=env, exit_code=1).stderr
        with run_node(tmp_path / "node.log", *arguments, flag, env=env) as node:
            node.publish("events", "part", {"a": b"1"}).expect(200)


@pytest.mark.parametrize("storage_class", ["INTELLIGENT_TIERING", "ONEZONE_IA"])
def test_risky_transition_is_reported(storage_class):
    rules = (
        f"<LifecycleConfiguration><Rule><Status>Enabled</Status><Transition><StorageClass>"
        f"{storage_class}</StorageClass></Transition></Rule></LifecycleConfiguration>"
    )

    class TransitionHandler(ProxyHandler):
        def forward_request(self, body):
            is_query = self.path.endswith("?lifecycle=")
            return (200, [], rules.encode()) if is_query else super().forward_request(body)

    with start_emulator() as store, start_fault_proxy(store.endpoint, 0) as proxy:
        proxy.RequestHandlerClass = TransitionHandler
        result = run_deed("probe", "--json", "--endpoint", proxy.endpoint, env=store.env | POOL)
        assert storage_class in json.loads(result.stdout)["passed"][-1]


@pytest.mark.parametrize("arguments", [[], ["--versioned"]])
def test_versioned_emulator_bucket_is_reported(arguments):
    with start_emulator(*arguments) as store:
        assert has_versioning_warning(store) == bool(arguments)


@pytest.mark.parametrize(
    ("arguments", "handler"), [(["--versioned"], ProxyHandler), ([], ConfigurationDenyingHandler)]
)
def test_erasure_needs_an_option_if_the_bucket_may_be_versioned(tmp_path, arguments, handler):
    (tmp_path / "file").write_bytes(b"1")
    with start_emulator(*arguments) as store, start_fault_proxy(store.endpoint, 0) as proxy:
        proxy.RequestHandlerClass = handler
        env = store.env | POOL
        run_deed("publish", "events", "part", tmp_path, env=env)
        erase = ["gc", "erase", "--accept-unreadable-lifecycle", f"--endpoint={proxy.endpoint}"]
        assert b"--accept-versioning" in run_deed(*erase, env=env, exit_code=1).stderr
        run_deed(*erase, "--accept-versioning", env=env)


def test_versioned_minio_bucket_is_reported(tmp_path):
    with start_minio(tmp_path) as store:
        assert not has_versioning_warning(store)
        arguments = ["--bucket", store.bucket, "--versioning-configuration", "Status=Enabled"]
        result = store.run_aws("s3api", "put-bucket-versioning", *arguments)
        assert result.returncode == 0, result.stderr
        assert has_versioning_warning(store)


def test_probe_passes_with_one_write_a_second_per_key():
    with start_emulator('--limits={"key_writes_per_second": 1}') as store:
        checks = json.loads(run_deed("probe", "--json", env=store.env | POOL).stdout)["passed"]
        assert "overwrite-if-version-matches admits one of several racing writers" in checks
