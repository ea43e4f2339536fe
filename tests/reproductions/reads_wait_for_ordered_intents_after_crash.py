"""After all servers crash between the phases of two transactions, reads must not wait.

Two transactions each move a part from another namespace into one partition of `table`. The first
is prepared, but its coordinator cannot write to the store. The second is decided. Then all servers
are killed, and commands read `table`. With --control, the two use different partitions.
"""

import contextlib
import json
import sys
import threading
import time

from _deployment import (
    STORE_CREDENTIALS,
    Deployment,
    generate_operation_id,
    publish_part,
    report_findings,
    send_request,
)
from _shards import start_reader_endpoint

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 15


def exit_with_setup_error(message):
    print(f"SETUP ERROR: {message}")
    sys.exit(2)


def send_transaction(node, mutation):
    body = json.dumps({"mutations": [mutation]})
    headers = {"Idempotency-Key": generate_operation_id()}
    with contextlib.suppress(OSError):
        return send_request(node["url"], "POST", "/v1/transactions", body, headers)[0]


def start_move(node, source, to_name):
    mutation = {"type": "rename", "namespace": source, "name": "part"}
    mutation |= {"to_namespace": "table", "to_name": to_name}
    threading.Thread(target=send_transaction, args=(node, mutation), daemon=True).start()


def set_fault_rule(deployment, rule):
    send_request(deployment.endpoint, "PUT", "/_emulator/faults", json.dumps(rule))


def main(is_read_only=False, forbids_seal=False):
    findings = []
    with Deployment() as deployment:
        nodes = [
            deployment.start_node(
                f"server-{index}",
                environment={"AWS_ACCESS_KEY_ID": f"{STORE_CREDENTIALS[0]}.server-{index}"},
            )
            for index in range(3)
        ]
        # Each namespace gets its first leader from the node that writes it first.
        properties = {"type": "set_properties", "namespace": "table", "shard_key_delimiter": "/"}
        statuses = [
            send_transaction(nodes[0], properties),
            publish_part(nodes[0], "table", "202612%2Fold", b"old")[0],
            publish_part(nodes[1], "staging_1", "part", b"first")[0],
            publish_part(nodes[2], "staging_2", "part", b"second")[0],
        ]
        if set(statuses) != {200}:
            exit_with_setup_error(f"the first writes got the statuses {statuses}")

        set_fault_rule(
            deployment, {"client": "server-1", "methods": ["PUT"], "error_before_apply": 1}
        )
        start_move(nodes[1], "staging_1", "202701/first")
        time.sleep(0.3)
        second_name = "202702/second" if IS_CONTROL else "202701/second"
        start_move(nodes[2], "staging_2", second_name)
        time.sleep(0.5)
        for node in nodes:
            node["process"].kill()
            node["process"].wait()
        set_fault_rule(deployment, {})
        if is_read_only:
            deployment.endpoint = start_reader_endpoint(deployment.endpoint)

        timeout = ["--timeout", str(TIMEOUT_S)]
        source = deployment.run_command("ls", "staging_2", "--json", *timeout)
        if source.returncode != 0:
            exit_with_setup_error(f"deed ls staging_2 failed: {source.stderr}")
        is_moved = not json.loads(source.stdout)["parts"]
        print(f"the second part has left its source: {is_moved}")
        for arguments in (["ls", "table"], ["cat", "table", second_name, "data"]):
            start_time = time.monotonic()
            result = deployment.run_command(*arguments, *timeout)
            description = (
                f"deed {' '.join(arguments)} exits with {result.returncode} after "
                f"{time.monotonic() - start_time:.0f} s: {result.stderr.strip()}"
            )
            print(description)
            if result.returncode != 0 and (is_moved or "not_found" not in result.stderr):
                findings.append(description)
            if forbids_seal and "sealing log" in result.stderr:
                findings.append(f"deed {arguments[0]} has sealed a log")
    report_findings(findings, "the reads did not wait for a leader")


if __name__ == "__main__":
    main()
