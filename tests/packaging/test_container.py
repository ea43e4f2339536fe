"""Runs the tarball as the Dockerfile and the Kubernetes manifests describe it.

Linux namespaces replace the container engine. The root directory has only glibc and the tarball.
"""

import concurrent.futures
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path

import pytest
import yaml
from commands import BUILD_DIRECTORY, run_command
from harness import (
    BINARY_DIRECTORY,
    REPOSITORY_ROOT,
    create_certificate,
    create_environment,
    create_tar,
    format_path,
    send_request,
    wait_until,
    write_directory,
)
from network_cluster import MissingPrivilegeError, enter_new_network_namespace

STORE_ADDRESS = "10.0.0.100"
TOKEN = "token-of-the-test"
MANIFESTS = {
    manifest["kind"]: manifest
    for manifest in yaml.safe_load_all((REPOSITORY_ROOT / "ops/kubernetes.yml").read_text())
}
POD = MANIFESTS["StatefulSet"]["spec"]["template"]["spec"]
(CONTAINER,) = POD["containers"]
PORTS = {port["name"]: port["containerPort"] for port in CONTAINER["ports"]}
DOCKERFILE = dict(
    re.findall(r"^([A-Z]+) (.*)", (REPOSITORY_ROOT / "ops/Dockerfile").read_text(), re.M)
)


def create_root_directory(directory):
    root = directory / "root"
    run_command(REPOSITORY_ROOT / "packaging/build_tarball.sh", BUILD_DIRECTORY, directory)
    pattern, destination = DOCKERFILE["ADD"].split()
    (tarball,) = directory.glob(pattern)
    shutil.unpack_archive(tarball, f"{root}{destination}")
    (root / "usr/local/bin").mkdir(parents=True)
    (root / "proc").mkdir()
    for program in root.glob("opt/deedstore-*/bin/*"):
        (root / "usr/local/bin" / program.name).symlink_to("/" / program.relative_to(root))
    for path in run_command("dpkg-query", "--listfiles", "libc6").stdout.split():
        if path.startswith("/lib") and ".so" in path:
            run_command("install", "-D", path, f"{root}{path}")
    volumes = {
        "config": MANIFESTS["ConfigMap"]["data"],
        "secret": {"token": TOKEN},
        "temporary": {},
    }
    for mount in CONTAINER["volumeMounts"]:
        files = {name: text.encode() for name, text in volumes[mount["name"]].items()}
        write_directory(root / mount["mountPath"].lstrip("/"), files)
    run_command("chmod", "--recursive", "a+rX", root)
    return root


class Pod:
    """The node is process 1, has its own network, and can write no file."""

    def __init__(self, root, index, cleanup):
        name = f"deedstore-{index}"
        self.address = f"10.0.0.{index + 1}"
        fields = {"metadata.name": name, "metadata.namespace": "default"}
        fields["status.podIP"] = self.address
        memory_gib = int(CONTAINER["resources"]["limits"]["memory"].removesuffix("Gi"))
        fields["limits.memory"] = str(memory_gib << 30)
        env = {}
        for entry in CONTAINER["env"]:
            (reference,) = entry["valueFrom"].values()
            env[entry["name"]] = fields[reference.get("fieldPath") or reference["resource"]]
        env |= {
            "AWS_ACCESS_KEY_ID": "id",
            "AWS_SECRET_ACCESS_KEY": TOKEN,
            "AWS_ENDPOINT_URL": f"http://{STORE_ADDRESS}:9000",
        }
        setup = f"""echo && read -r _ && hostname {name} && ip link set lo up &&
            ip address add {self.address}/24 dev eth0 && ip link set eth0 up && exec "$@" """
        command = ["unshare", "--net", "--uts", "--pid", "--fork", f"--mount-proc={root}/proc"]
        command += ["sh", "-c", setup, "sh"]
        command += [
            "chroot",
            f"--userspec={DOCKERFILE['USER']}",
            root,
            *json.loads(DOCKERFILE["ENTRYPOINT"]),
        ]
        command += [
            re.sub(r"\$\((\w+)\)", lambda match: env[match[1]], text) for text in CONTAINER["args"]
        ]
        self.parent = cleanup.enter_context(
            subprocess.Popen(
                command, env=create_environment(env), stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
        )
        self.parent.stdout.readline()
        self.pid = int(Path(f"/proc/{self.parent.pid}/task/{self.parent.pid}/children").read_text())
        cleanup.callback(self.send_signal, signal.SIGKILL)
        link = f"link add pod{index} up master bridge0 type veth peer name eth0"
        run_command("ip", *link.split(), "netns", self.parent.pid)
        os.write(self.parent.stdin.fileno(), b"\n")

    def send_signal(self, signal_number):
        if self.parent.poll() is None:
            os.kill(self.pid, signal_number)

    def send_request(self, method, path, body=None):
        url = f"http://{self.address}:{PORTS['api']}"
        return send_request(url, method, path, body, {"Authorization": f"Bearer {TOKEN}"})

    def is_ready(self):
        assert self.parent.poll() is None
        probe = CONTAINER["readinessProbe"]["httpGet"]
        return (
            send_request(
                f"http://{self.address}:{PORTS[probe['port']]}", "GET", probe["path"]
            ).status
            == 200
        )


def start_store(cleanup):
    run_command("ip", "link", "set", "lo", "up")
    run_command(
        "ip", "link", "add", "bridge0", "address", "02:00:00:00:00:01", "up", "type", "bridge"
    )
    run_command("ip", "address", "add", f"{STORE_ADDRESS}/24", "dev", "bridge0")
    command = [
        BINARY_DIRECTORY / "deed-emulator",
        f"--listen={STORE_ADDRESS}:9000",
        "--latency=none",
    ]
    command += ["--bucket=my-bucket", "--access-key-id=id", f"--secret-access-key={TOKEN}"]
    emulator = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    cleanup.callback(emulator.kill)
    assert emulator.stdout.readline()


def run_two_pods(directory):
    enter_new_network_namespace()
    root = create_root_directory(directory)
    with contextlib.ExitStack() as cleanup:
        start_store(cleanup)
        first, second = pods = [Pod(root, index, cleanup) for index in range(2)]
        for pod in pods:
            wait_until(pod.is_ready, "the pod is ready", retried_errors=(OSError,))
            pod.send_request(
                "PUT", format_path("table", "parts", pod.address), create_tar({"f": b"1"})
            ).expect(200)
        statuses = [pod.send_request("GET", "/v1/status").expect(200).json for pod in pods]
        assert [status["peer_address"] for status in statuses] == [
            f"{pod.address}:{PORTS['peer']}" for pod in pods
        ]
        assert [status["led_namespaces"] for status in statuses] == [["table"], []]

        first.send_signal(signal.SIGTERM)
        wait_until(lambda: not first.is_ready(), "the readiness probe fails")
        first.send_request(
            "PUT", format_path("table", "parts", "last"), create_tar({"f": b"2"})
        ).expect(200)
        assert first.parent.wait(POD["terminationGracePeriodSeconds"]) == 0
        assert (
            second.send_request("GET", format_path("table", "parts", "last", "files", "f")).body
            == b"2"
        )


def test_pods_forward_to_each_other_and_stop_gracefully(tmp_path):
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        try:
            thread.submit(run_two_pods, tmp_path).result()
        except MissingPrivilegeError as error:
            pytest.skip(str(error))


def test_grace_period_covers_the_longest_shutdown():
    settings = tomllib.loads(MANIFESTS["ConfigMap"]["data"]["deed.toml"])
    assert POD["terminationGracePeriodSeconds"] > settings["shutdown-delay"] + 30


def test_probes_avoid_the_port_that_an_overload_delays():
    settings = tomllib.loads(MANIFESTS["ConfigMap"]["data"]["deed.toml"])
    for name in ("startupProbe", "livenessProbe", "readinessProbe"):
        port_name = (CONTAINER[name].get("httpGet") or CONTAINER[name]["tcpSocket"])["port"]
        assert settings["health-listen"].endswith(f":{PORTS[port_name]}")


@pytest.mark.skipif(os.geteuid() != 0, reason="chroot needs root")
def test_tarball_uses_the_trust_anchors_of_other_distributions(tmp_path):
    root = create_root_directory(tmp_path)
    certificate, key = create_certificate(tmp_path, "store")
    command = [BINARY_DIRECTORY / "deed-emulator", "--listen=127.0.0.1:0", "--latency=none"]
    command += [f"--tls-certificate-file={certificate}", f"--tls-key-file={key}"]
    command += ["--access-key-id=id", f"--secret-access-key={TOKEN}"]
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE) as emulator,
        contextlib.ExitStack() as stack,
    ):
        stack.callback(emulator.kill)
        endpoint = json.loads(emulator.stdout.readline())["endpoint"]
        (directory,) = root.glob("opt/deedstore-*")
        directory = "/" / directory.relative_to(root)
        probe = ["env", "-u", "SSL_CERT_FILE", "-u", "SSL_CERT_DIR", "chroot", root]
        probe += [directory / "bin/deed", "probe", "--pool=s3://deed/pool"]
        probe.append(f"--endpoint={endpoint}")
        # Without /proc, the loader cannot resolve $ORIGIN.
        env = {"LD_LIBRARY_PATH": str(directory / "lib")}
        env |= {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": TOKEN}
        for path in (
            "etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
            "etc/ssl/ca-bundle.pem",
            "etc/ssl/certs/ca-certificates.crt",
        ):
            assert "certificate" in run_command(*probe, env=env, exit_code=1).stderr
            run_command("install", "-D", certificate, root / path)
            run_command(*probe, env=env)
            (root / path).unlink()
