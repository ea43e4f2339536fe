#!/usr/bin/env python3
"""On a slow link, Python's publish times out in every try although the upload makes steady
progress.

One publish of 1.5 MiB with default settings has 512 kbit/s, as each of 32 threads has on a link of
16 Mbit/s. Requires root and tc; the link is the loopback device of a new network namespace, and
only the requests to the node's API are limited. With --control, the link is the same and
try_timeout_s exceeds the duration of the whole upload.
"""

import os
import subprocess
import sys
import time
from urllib.parse import urlsplit

from _clients import IS_CONTROL, deedstore, fail_setup
from _deployment import Deployment, report_findings

FILE_BYTES = 3 << 19


def run_setup_command(command):
    if subprocess.run(command.split(), check=False).returncode != 0:
        fail_setup(f"{command} failed")


def main():
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if "--is-unshared" not in sys.argv:
        run_setup_command("unshare --net true")
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--is-unshared"])
    run_setup_command("ip link set lo up mtu 1500")
    with Deployment() as deployment:
        url = deployment.start_node("server")["url"]
        run_setup_command("tc qdisc add dev lo root handle 1: htb")
        run_setup_command("tc class add dev lo parent 1: classid 1:1 htb rate 512kbit")
        run_setup_command(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {urlsplit(url).port} "
            "0xffff flowid 1:1"
        )
        client = (
            deedstore.Client(url, timeout_s=60, try_timeout_s=60)
            if IS_CONTROL
            else deedstore.Client(url)
        )
        start_time = time.monotonic()
        outcome = client.publish("events", "all_1_1_0", {"data": os.urandom(FILE_BYTES)})
        description = (
            f"the publish is {type(outcome).__name__} after {time.monotonic() - start_time:.0f} s"
        )
    report_findings(
        [] if isinstance(outcome, deedstore.Committed) else [f"{description}: {outcome.message}"],
        description,
    )


if __name__ == "__main__":
    main()
