"""Credentials that refresh. Every source is a file of the test or a mock on loopback."""

import json
import threading

import pytest
from credential_service import ROLE_ARN, CredentialService, create_credentials
from harness import run_deed, run_node, wait_until

HTTP_SOURCES = ["web_identity", "container", "instance"]


@pytest.fixture
def service():
    with CredentialService() as started:
        threading.Thread(target=started.serve_forever, args=[0.05]).start()
        yield started
        started.may_respond.set()
        started.shutdown()


def replace_file(path, text):
    path.with_suffix(".new").write_text(text)
    path.with_suffix(".new").replace(path)


def issue_credentials(service, directory, generation):
    """Makes every source return the credentials of `generation`."""
    service.generation, service.expected_token = generation, f"token+{generation}="
    replace_file(directory / "token", service.expected_token + "\n")
    fields = create_credentials(generation, "SessionToken", service.lifetime_s)
    replace_file(directory / "process output", json.dumps(fields | {"Version": 1}))
    keys = f"aws_access_key_id={fields['AccessKeyId']}\naws_secret_access_key=deed-secret-key"
    replace_file(directory / "credentials", f"[default]\n{keys}\n")


def configure_source(source, service, directory, cluster):
    """Returns an environment in which `source` is the only one."""
    issue_credentials(service, directory, "first")
    (directory / "config").write_text(
        f'[default]\ncredential_process = cat "{directory}/process output"'
    )
    return {
        "DEED_POOL": cluster.env["DEED_POOL"],
        "AWS_ENDPOINT_URL": cluster.endpoint,
        "AWS_ENDPOINT_URL_STS": service.url,
        "AWS_EC2_METADATA_SERVICE_ENDPOINT": service.url + "/",
    } | {
        "profile": {"AWS_SHARED_CREDENTIALS_FILE": str(directory / "credentials")},
        "process": {"AWS_CONFIG_FILE": str(directory / "config")},
        "web_identity": {
            "AWS_WEB_IDENTITY_TOKEN_FILE": str(directory / "token"),
            "AWS_ROLE_ARN": ROLE_ARN,
        },
        "container": {
            "AWS_CONTAINER_CREDENTIALS_FULL_URI": service.url + "/container?id=1",
            "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": str(directory / "token"),
            "AWS_CONTAINER_AUTHORIZATION_TOKEN": "overridden",
        },
        "instance": {"AWS_EC2_METADATA_DISABLED": "false"},
    }[source]


def run_extra_node(directory, env):
    return run_node(directory / "log", "--server-id", "extra", "--listen", "127.0.0.1:0", env=env)


def wait_for_counter(node, name):
    wait_until(lambda: node.get_status()["counters"][name] > 0)


@pytest.mark.parametrize("source", ["profile", "process", *HTTP_SOURCES])
def test_node_adopts_rotated_credentials(start_cluster, service, tmp_path, source):
    cluster = start_cluster(1, "--in-memory")
    with run_extra_node(tmp_path, configure_source(source, service, tmp_path, cluster)) as node:
        node.publish("t", "before", {"f": b"1"}).expect(200)
        cluster.set_faults(client="first", error_before_apply=1, read_error=1)
        node.publish("t", "revoked", {"f": b"1"}, timeout_ms=100).expect(504)
        issue_credentials(service, tmp_path, "second")
        # The other node may lead "t" by now, but this one uploads the blob of a large part.
        node.publish("t", "after", {"f": bytes(1 << 20)}).expect(200)
        assert node.get_status()["counters"]["store.credential_changes"] == 1


def test_slow_or_failing_refresh_delays_no_request(start_cluster, service, tmp_path):
    cluster = start_cluster(1, "--in-memory")
    service.lifetime_s = 16
    with run_extra_node(
        tmp_path, configure_source("container", service, tmp_path, cluster)
    ) as node:
        service.may_respond.clear()
        request_count = service.request_count
        wait_until(lambda: service.request_count > request_count)
        node.publish("t", "during_refresh", {"f": b"1"}).expect(200)
        assert node.get_status()["counters"]["store.credential_refresh_failures"] == 0
        service.status = 500
        service.may_respond.set()
        wait_for_counter(node, "store.credential_refresh_failures")
        node.publish("t", "during_failure", {"f": b"1"}).expect(200)
        service.status, service.generation = 200, "second"
        wait_for_counter(node, "store.credential_changes")
    log = (tmp_path / "log").read_text()
    assert "cannot refresh the store credentials" in log
    assert "deed-secret-key" not in log


@pytest.mark.parametrize("source", HTTP_SOURCES)
def test_refusal_of_the_source_names_it(cluster, service, tmp_path, source):
    env = configure_source(source, service, tmp_path, cluster)
    service.status = 403
    error = run_deed("ls", env=env, exit_code=1).stderr.decode()
    assert "answered HTTP 403" in error
    assert ("STS" if source == "web_identity" else source) in error
    assert "deed-secret-key" not in error


def test_disabled_instance_metadata_is_not_contacted(cluster, service, tmp_path):
    env = configure_source("instance", service, tmp_path, cluster)
    result = run_deed("ls", env=env | {"AWS_EC2_METADATA_DISABLED": "True"}, exit_code=1)
    assert b"no credentials" in result.stderr
    assert service.request_count == 0


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        ("exit 7", "exit code 7"),
        ("echo text", "not a JSON object"),
        ("""echo '{"Version": 2}'""", "Version 1"),
        ("""echo '{"Version": 1, "AccessKeyId": "a"}'""", "no secret access key"),
        (
            """echo '{"AccessKeyId": "a", "SecretAccessKey": "b", "Expiration": "soon"}'""",
            "RFC 3339",
        ),
        ("yes", "limit"),
        ("sleep 1000", "timeout"),
    ],
)
def test_bad_credential_process_names_the_cause(cluster, service, tmp_path, command, expected_text):
    env = configure_source("process", service, tmp_path, cluster)
    (tmp_path / "config").write_text(f"[default]\ncredential_process = {command}")
    assert expected_text in run_deed("ls", "--timeout", 3, env=env, exit_code=1).stderr.decode()
