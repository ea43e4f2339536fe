"""The configuration file, TLS, tokens, logs and progress output."""

import json
import os
import pty
import re
import subprocess

import pytest
from harness import (
    DEED,
    REPOSITORY_ROOT,
    create_certificate,
    create_environment,
    create_files,
    format_path,
    read_directory,
    run_deed,
    run_node,
    send_request,
    wait_until,
    write_directory,
)
from signed_request import sign_request

ANY_PORT = ("--listen", "127.0.0.1:0")


@pytest.fixture
def node_arguments(start_cluster):
    """The options of one more node in a private cluster."""
    return ["--dir", start_cluster(1, "--in-memory").directory, "--server-id", "extra", *ANY_PORT]


def test_config_file_sets_options_and_flags_override_it(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    config = tmp_path / "node.toml"
    text = f"""# A comment.
        server-id = "from-file-\\u00e9"
        pool = 's3://deed/configured'
        endpoint = "{cluster.endpoint}"
        listen = "127.0.0.1:0"
        chunk-size = "1MiB"
        buffer-limit = 64_000_000
        gc-interval = 0.5
        no-gc = false"""
    config.write_bytes(b"\xef\xbb\xbf" + text.replace("\n", "\r\n").encode())
    log_path = tmp_path / "log"
    with run_node(log_path, "--config", config, env=cluster.env) as node:
        assert node.server_id == "from-file-\u00e9"
        node.publish("t", "part", {"f": os.urandom(3 * 2**20)}).expect(200)
        assert node.get_status()["counters"]["data.blobs_written"] == 3
        wait_until(lambda: node.get_status()["counters"]["gc.rounds"] > 0)
        # Another command takes the pool from the file, but not the node's identity.
        run_deed("clone", "t", "part", "copy", "--config", config, env=cluster.env)
        assert node.resolve("t", "copy").json["owner"].startswith("cli-")
    with run_node(log_path, "--server-id", "flag", "--config", config, env=cluster.env) as node:
        assert node.server_id == "flag"
    overridden = run_deed("--pool", "s3://deed/pool", "ls", "--config", config, env=cluster.env)
    assert overridden.stdout == b""


@pytest.mark.parametrize(
    ("line", "expected_text"),
    [
        (b'server_id = "a"', 'key "server_id": unknown key'),
        (b"[node]", "unknown key"),
        (b'config = "other.toml"', "unknown key"),
        (b"help = true", "unknown key"),
        (b'no-gc = "yes"', "true or false"),
        (b"listen = true", "a string"),
        (b"listen = []", "a string"),
        (b"http-threads = 0", "range"),
        (b'gc-interval = "soon"', "gc-interval"),
        (b'buffer-limit = "1 parsec"', "buffer-limit"),
        (b"buffer-limit = -1", "negative"),
        (b"pool = s3://b/p", "parsing"),
        (b'region = "again"', "redefine"),
    ],
)
def test_bad_config_file_names_the_line(tmp_path, line, expected_text):
    config = tmp_path / "node.toml"
    config.write_bytes(b'region = "r"\n' + line + b"\n")
    error = run_deed("node", "--config", config, exit_code=2).stderr.decode()
    assert f'line 2 of "{config}"' in error
    assert expected_text in error


def test_manual_describes_every_key():
    keys = re.findall(r"^  --([\w-]+)", run_deed("node", "--help").stdout.decode(), re.MULTILINE)
    manual = (REPOSITORY_ROOT / "docs/configuration.md").read_text()
    documented_keys = re.findall(r"^\| `([a-z][a-z0-9-]*)`", manual, re.MULTILINE)
    assert set(keys) - set(documented_keys) == {"config", "dir", "json", "node"}
    assert set(documented_keys) <= set(keys)


def test_tls_api_is_verified_by_the_command(node_arguments, tmp_path):
    certificate, key = create_certificate(tmp_path, "node")
    other_certificate, _ = create_certificate(tmp_path, "other")
    tls = ["--tls-certificate-file", certificate, "--tls-key-file", key]
    files = create_files(3, 8 * 2**20)
    source = write_directory(tmp_path / "source", files)
    with run_node(tmp_path / "log", *node_arguments, *tls) as node:
        assert node.url.startswith("https://")
        client = ["--node", node.url, "--node-ca-file", certificate]
        run_deed("publish", "t", "part", source, *client)
        run_deed("fetch", "t", "part", tmp_path / "copy", *client)
        assert read_directory(tmp_path / "copy") == files
        assert node.read_part("t", "part", ca_file=certificate) == files
        for rejected in [
            ["--node", node.url],
            ["--node", node.url, "--node-ca-file", other_certificate],
            ["--node", node.url.replace("127.0.0.1", "localhost"), "--node-ca-file", certificate],
        ]:
            assert b"certificate rejected" in run_deed("ls", *rejected, exit_code=1).stderr
        run_deed("ls", "--node", node.url.replace("https", "http"), exit_code=1)
    assert (tmp_path / "log").read_text() == ""


def test_gateway_uses_tls_and_refuses_the_unsigned_requests_of_a_web_page(node_arguments, tmp_path):
    certificate, key = create_certificate(tmp_path, "node")
    config = tmp_path / "node.toml"
    config.write_text(
        f"s3-listen='127.0.0.1:0'\ntls-certificate-file='{certificate}'\ntls-key-file='{key}'"
    )
    with run_node(tmp_path / "log", *node_arguments, "--config", config) as node:
        url = node.description["s3_url"]
        assert url.startswith("https://")
        env = {
            "AWS_ACCESS_KEY_ID": node.description["s3_access_key_id"],
            "AWS_SECRET_ACCESS_KEY": node.description["s3_secret_access_key"],
            "AWS_ENDPOINT_URL": url,
            "AWS_REGION": "us-east-1",
        }
        headers = sign_request(env, "PUT", "/bucket/key", b"1", None, None)
        send_request(url, "PUT", "/bucket/key", b"1", headers, certificate).expect(200)
        for method in ["GET", "PUT", "POST", "DELETE", "OPTIONS"]:
            headers = {"Origin": "https://page.example"}
            response = send_request(url, method, "/bucket/key", None, headers, certificate)
            assert "Access-Control-Allow-Origin" not in response.expect(403).headers
        assert node.resolve("bucket", "key", ca_file=certificate).expect(200).json["size"] == 1


def test_unusable_tls_files_name_the_cause(tmp_path):
    certificate, key = create_certificate(tmp_path, "node")
    _, other_key = create_certificate(tmp_path, "other")
    for certificate_file, key_file, expected_text in [
        (certificate, "", b"require each other"),
        (certificate, other_key, b"mismatch"),
        (tmp_path / "absent", key, b"No such file"),
        (key, key, b"certificate chain"),
    ]:
        tls = ["--tls-certificate-file", certificate_file, "--tls-key-file", key_file]
        assert expected_text in run_deed("node", "--server-id", "a", *tls, exit_code=2).stderr


def test_read_token_permits_only_reads(node_arguments, tmp_path):
    (tmp_path / "token").write_text("reader\n")
    arguments = [*node_arguments, "--read-token-file", tmp_path / "token"]
    reader, writer = ({"Authorization": f"Bearer {token}"} for token in ["reader", "writer"])
    with run_node(tmp_path / "log", *arguments, env={"DEED_TOKEN": "writer"}) as node:
        outcome = node.publish("t", "part", {"f": b"1"}, writer).expect(200).json
        operation = format_path("t", "operations", outcome["operation_id"])
        for method, path in [
            ("PUT", format_path("t", "parts", "other")),
            ("DELETE", format_path("t")),
            ("DELETE", operation),
            ("POST", format_path("t", "uploads")),
            ("POST", "/v1/transactions"),
        ]:
            node.request(method, path, None, reader).expect(403)
        for path in [format_path("t", "parts", "part", "files", "f"), operation, "/metrics"]:
            node.request("GET", path, None, reader).expect(200)
            node.request("GET", path).expect(401)
        batch = {"parts": [{"name": "part"}], "ranges": [{"path": "f"}]}
        node.request("POST", format_path("t", "reads"), batch, reader).expect(200)
        node.request("POST", format_path("t", "reads"), batch).expect(401)
    with run_node(tmp_path / "log", *arguments) as node:
        for headers in [{}, {"Authorization": "Bearer "}, writer]:
            node.request("DELETE", format_path("t"), None, headers).expect(401)
    assert (
        b"differ" in run_deed("node", *arguments, env={"DEED_TOKEN": "reader"}, exit_code=2).stderr
    )


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": "https://page.example", "Content-Type": "text/plain"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Mode": "no-cors"},
        {"Sec-Fetch-Site": "same-site"},
        {"Host": "localhost.page.example"},
    ],
)
def test_headers_of_a_web_page_are_refused(cluster, namespace, headers):
    node = cluster.nodes[0]
    node.publish(namespace, "part", {"f": b"1"}).expect(200)
    node.commit({"type": "drop", "namespace": namespace}, headers=headers).expect(403)
    path = format_path(namespace, "parts", "part", "files", "f")
    for method in ["GET", "OPTIONS"]:
        response = node.request(method, path, None, headers).expect(403)
        assert "Access-Control-Allow-Origin" not in response.headers
    node.request("GET", path, None, {"Sec-Fetch-Site": "none"}).expect(200)


def test_log_is_silent_until_a_fault_and_keeps_names_as_text(start_cluster):
    cluster = start_cluster(2, "--in-memory", "--gc-interval", "0.2")
    leader, survivor = cluster.nodes
    namespace = 't" level=error\nforged\x1b'
    for node in cluster.nodes:
        node.publish(namespace, node.server_id, create_files()).expect(200)
    assert cluster.read_log(survivor).splitlines()[1:] == []
    leader.kill()
    survivor.publish(namespace, "after", create_files()).expect(200)
    pattern = r'time=\d{4}-\d\d-\d\dT[\d:.]{12}Z level=(?:info|warning) message=(".*")'
    lines = cluster.read_log(survivor).splitlines()[1:]
    messages = [json.loads(re.fullmatch(pattern, line)[1]) for line in lines]
    assert any("sealing log" in message for message in messages)


def test_progress_appears_only_on_a_terminal(cluster, namespace, tmp_path):
    source = write_directory(tmp_path / "source", create_files(2, 2**20))
    assert cluster.run_deed("publish", namespace, "a", source).stderr == b""
    assert cluster.run_deed("fetch", namespace, "a", tmp_path / "piped").stderr == b""
    for arguments, expected_pattern in [
        (["publish", namespace, "b", source], rb"\ruploading: [\d.]+ of 2.0 MiB"),
        (["fetch", namespace, "b", tmp_path / "copy"], rb"\rdownloading: [\d.]+ MiB"),
        (["gc", "run", "--dry-run"], rb"\rcollecting: round \d+"),
    ]:
        controller, terminal = pty.openpty()
        with open(controller, "rb", buffering=0) as screen, open(terminal, "wb") as stderr:
            command = [DEED, *arguments, "--json", "--dir", cluster.directory]
            assert json.loads(
                subprocess.check_output(command, env=create_environment(), stderr=stderr)
            )
            output = b""
            while not output.endswith(b"\r\x1b[K"):
                output += screen.read(4096)
        assert re.match(expected_pattern, output)
