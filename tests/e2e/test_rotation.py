"""The rotations of docs/access.md on running nodes, and the health check of their credentials."""

import json
import re
import signal
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from access_fixtures import PublishLoad, TokenClient, reload_node, run_extra_node, write_access_file
from gateway_client import BucketClient, get_error
from harness import create_certificate, format_path, send_request, wait_until

MONITOR = {"monitor": {"monitor": True}}
WRITER = {"write": ["t"]}


def test_tokens_and_keys_rotate_under_load(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    cluster.nodes[0].publish("t-idle", "part", {"f": b"1"}).expect(200)
    path = tmp_path / "access.toml"

    def write_credentials(*names):
        entries = dict.fromkeys(names, WRITER)
        write_access_file(path, MONITOR | entries, entries)

    write_credentials("old")
    arguments = ("--access-file", path, "--s3-listen", "127.0.0.1:0")
    with run_extra_node(cluster, tmp_path, "node", *arguments) as node:
        monitor, old, new = (TokenClient(node, name) for name in ("monitor", "old", "new"))
        bucket = BucketClient(cluster, node, "t-bucket")

        def put_object(key_id):
            bucket.env["AWS_ACCESS_KEY_ID"] = key_id
            bucket.env["AWS_SECRET_ACCESS_KEY"] = f"secret-of-{key_id}"
            return bucket.request("PUT", "key")

        revision = old.request("GET", format_path("t-idle", "parts")).json["revision"]
        with PublishLoad([old, old], "t").run() as load, ThreadPoolExecutor(1) as executor:
            feed_path = format_path("t-idle", "changes")
            poll = executor.submit(old.request, "GET", feed_path, after=revision, timeout_ms=100000)
            write_credentials("old", "new")
            reload_node(monitor)
            put_object("old").expect(200)
            load.clients[:] = [new, new]
            cluster.nodes[0].kill()
            load.wait_for_progress()

            path.write_text("[tokens")
            reload_node(monitor, "api.failed_reloads")
            old.list_names("t")
            assert not poll.done()

            write_credentials("new")
            reload_node(monitor)
            old.request("GET", format_path("t", "parts")).expect(401)
            poll.result().expect(403)
            assert get_error(put_object("old")) == "403 InvalidAccessKeyId"
            put_object("new").expect(200)
    assert "the previous credentials stay in use" in (tmp_path / "node.log").read_text()


def create_expired_certificate(directory):
    certificate, key = create_certificate(directory, "node")
    command = ["openssl", "x509", "-in", certificate, "-signkey", key, "-days", "-1"]
    certificate.write_bytes(subprocess.run(command, check=True, capture_output=True).stdout)
    return certificate, key


def fetch_unverified(url):
    """Returns the body that a load balancer gets, which verifies no certificate."""
    command = ["curl", "--silent", "--insecure", "--noproxy", "*", url]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def test_expired_certificate_fails_the_health_check_until_a_reload(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    certificate, key = create_expired_certificate(tmp_path)
    arguments = ("--tls-certificate-file", certificate, "--tls-key-file", key)
    with run_extra_node(cluster, tmp_path, "n", *arguments, "--s3-listen", "127.0.0.1:0") as node:
        assert "certificate has expired" in fetch_unverified(node.url + "/healthz")
        with pytest.raises(ssl.SSLCertVerificationError, match="expired"):
            send_request(node.description["s3_url"], "GET", "/", ca_file=certificate)

        create_certificate(tmp_path, "node")
        node.send_signal(signal.SIGHUP)
        wait_until(lambda: "deed_api_reloads_total 1" in fetch_unverified(node.url + "/metrics"))
        node.request("GET", "/healthz", ca_file=certificate).expect(200)
        send_request(node.description["s3_url"], "GET", "/", ca_file=certificate).expect(403)

        command = ["openssl", "x509", "-noout", "-enddate", "-in", certificate]
        end_date = subprocess.run(command, check=True, capture_output=True, text=True).stdout
        metrics = node.request("GET", "/metrics", ca_file=certificate).body.decode()
        (value,) = re.findall(r"(?m)^deed_certificate_expiry_timestamp_seconds (.*)", metrics)
        assert float(value) == ssl.cert_time_to_seconds(end_date.strip().partition("=")[2])


def test_rejected_store_credentials_fail_the_health_check(start_cluster, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    cluster.nodes[0].kill(signal.SIGTERM)  # Beside a healthy peer, a node stays degraded for 30 s.
    env = dict(cluster.env, AWS_SHARED_CREDENTIALS_FILE=str(tmp_path / "credentials"))
    key_id, secret = env.pop("AWS_ACCESS_KEY_ID"), env.pop("AWS_SECRET_ACCESS_KEY")

    def write_profile(secret_access_key):
        lines = [f"aws_access_key_id={key_id}", f"aws_secret_access_key={secret_access_key}"]
        (tmp_path / "next").write_text("\n".join(["[default]", *lines]))
        (tmp_path / "next").rename(tmp_path / "credentials")

    write_profile(secret)
    with run_extra_node(cluster, tmp_path, "node", "--gc-interval", "0.5", env=env) as node:
        assert node.is_ready()
        write_profile("revoked")
        wait_until(lambda: not node.is_ready())
        assert "rejects the node's credentials" in node.request("GET", "/healthz").json["message"]
        assert b"deed_store_access_denied 1" in node.request("GET", "/metrics").body
        write_profile(secret)
        wait_until(node.is_ready)
        node.publish("t", "part", {"f": b"1"}).expect(200)


def test_peer_secret_rotates_under_load(start_cluster):
    cluster = start_cluster(4, "--in-memory")
    *survivors, victim = cluster.nodes
    victim.publish("led-by-victim", "part", {"f": b"1"}).expect(200)

    def get_change_counts():
        return [node.get_status()["counters"]["net.peer_secret_changes"] for node in survivors]

    with PublishLoad(survivors, "t").run() as load:
        assert json.loads(cluster.run_deed("rotate-secret", "--json").stdout) == {
            "unconfirmed_servers": []
        }
        assert get_change_counts() == [1, 1, 1]
        load.wait_for_progress()
        with ThreadPoolExecutor(1) as executor:
            rotation = executor.submit(cluster.run_deed, "rotate-secret")
            wait_until(lambda: rotation.done() or 2 in get_change_counts())
            victim.kill()
            cluster.restart_node(victim)
            wait_until(lambda: get_change_counts() == [2, 2, 2])
            rotation.exception()  # It may have missed the victim.
    assert survivors[0].list_names("led-by-victim") == ["part"]
    wait_until(lambda: cluster.run_deed("status", exit_code=None).returncode == 0)


def test_rotation_names_a_server_that_did_not_confirm(start_cluster):
    cluster = start_cluster(2, "--in-memory", "--no-gc")
    paused = cluster.nodes[1]
    paused.send_signal(signal.SIGSTOP)
    try:
        result = cluster.run_deed("rotate-secret", "--json", exit_code=1)
    finally:
        paused.send_signal(signal.SIGCONT)
    assert json.loads(result.stdout) == {"unconfirmed_servers": [paused.server_id]}
    wait_until(lambda: cluster.run_deed("status", exit_code=None).returncode == 0)
