#!/usr/bin/env python3
"""docs/installation.md: the tarball runs on another distribution with glibc 2.36 or later.

docs/configuration.md: without `ca-file`, a node uses the system's trust anchors.

The script builds the tarball, and unpacks it into a root directory that has only glibc and the
trust anchors, at the paths of Fedora, RHEL, SUSE and Arch Linux. The store uses HTTPS, with a
certificate of such an anchor. With --control, the anchors are also at Debian's path.
"""

import re
import shutil
import subprocess
import sys
from pathlib import Path

from _deployment import BIN_DIRECTORY, Deployment, report_findings

IS_CONTROL = "--control" in sys.argv
BUNDLE_PATHS = [
    "etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
    "etc/pki/tls/cert.pem",
    "etc/pki/tls/certs/ca-bundle.crt",
    "etc/ssl/ca-bundle.pem",
    "etc/ssl/cert.pem",
    "etc/ssl/certs/ca-bundle.crt",
    "etc/ssl/certs/ca-certificates.crt",
    *["usr/lib/ssl/cert.pem"] * IS_CONTROL,
]


def run_setup_command(*command):
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        print(f"SETUP ERROR: {command[0]} exited with {result.returncode}: {result.stderr}")
        sys.exit(2)
    return result.stdout


def copy_file(source_path, target_path):
    target_path.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(source_path, target_path)


with Deployment() as deployment:
    directory = Path(deployment.directory.name)
    root, certificate_path, key_path = (
        directory / name for name in ("root", "cert.pem", "key.pem")
    )
    run_setup_command(
        *("openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=store"),
        *("-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key_path, "-out", certificate_path),
    )
    endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "none", "--threads", "1"]
        + ["--tls-certificate-file", certificate_path, "--tls-key-file", key_path]
    )["endpoint"]

    run_setup_command("packaging/build_tarball.sh", BIN_DIRECTORY.parent, directory)
    root.mkdir()
    run_setup_command("tar", "-xf", *directory.glob("*.tar.gz"), "-C", root, "--strip-components=1")
    for library_path in re.findall(r"(/\S+) \(0x", run_setup_command("ldd", root / "bin/deed")):
        if not library_path.startswith(str(root)):
            copy_file(library_path, root / library_path[1:])
    for bundle_path in BUNDLE_PATHS:
        copy_file(certificate_path, root / bundle_path)

    # The root has no /proc, from which the loader would resolve $ORIGIN.
    command = ["unshare", "--map-root-user", f"--root={root}", "/bin/deed"]
    environment = deployment.environment | {"LD_LIBRARY_PATH": "/lib"}

    def run_probe(*options):
        return subprocess.run(
            [*command, "probe", "--pool", "s3://deed/pool", "--endpoint", endpoint, *options],
            env=environment,
            capture_output=True,
            text=True,
            timeout=100,
            check=False,
        )

    explicit_result = run_probe("--ca-file", f"/{BUNDLE_PATHS[0]}")
    if explicit_result.returncode != 0:
        print(f"SETUP ERROR: the probe fails even with --ca-file: {explicit_result.stderr}")
        sys.exit(2)
    result = run_probe()
print(result.stdout, result.stderr, sep="")
findings = [f"deed probe exits with {result.returncode} although the system trusts the store"]
report_findings(findings * (result.returncode != 0), "the programs use the system's trust anchors")
