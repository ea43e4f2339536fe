#!/usr/bin/env python3
"""A delayed first try of an SDK call executes again, if the client's clock was set back before the
retry.

The first try is signed by a clock that is 2 minutes ahead, and waits in a paused gateway. The retry
has the correct time, and commits on another node. Another call then replaces the object, and native
commits make the leader archive its receipts. With --control, the clock is correct in both tries.
"""

import os
import signal
import uuid

from _clients import IS_CONTROL, deedstore, fail_setup, require_committed
from _deployment import GATEWAY_CREDENTIALS, Deployment, report_findings, wait_until
from _gateway import S3Client, sign_request

PATH = "/events/state"


def main():
    with Deployment() as deployment:
        leader, paused_node = deployment.start_node("db-1"), deployment.start_node("db-2")
        client, native_client = S3Client(leader["s3_url"]), deedstore.Client(leader["url"])
        require_committed(native_client.publish("events", "source", {"data": b""}))
        invocation_id = str(uuid.uuid4())

        def build_headers(try_number):
            return {
                "amz-sdk-invocation-id": invocation_id,
                "amz-sdk-request": f"attempt={try_number}; max=3",
            }

        paused_node["process"].send_signal(signal.SIGSTOP)
        first_try = S3Client(paused_node["s3_url"])
        target, headers = sign_request(
            first_try.host,
            GATEWAY_CREDENTIALS,
            "PUT",
            PATH,
            b"older",
            headers=build_headers(1),
            clock_offset_s=0 if IS_CONTROL else 120,
        )
        first_try.connection.request("PUT", target, b"older", headers)
        retry = client.send_request("PUT", PATH, b"older", headers=build_headers(2))
        later_write = client.send_request("PUT", PATH, b"newer")
        if (retry.status, later_write.status) != (200, 200):
            fail_setup(f"the writes got {retry.status} and {later_write.status}")

        # 4 MiB of receipts start an archiving. So do 15 minutes.
        def has_archived_receipts():
            require_committed(
                native_client.commit(
                    deedstore.Clone("events", "source", os.urandom(500).hex()) for _ in range(500)
                )
            )
            return native_client.get_status()["counters"].get("node.receipt_runs_written", 0) > 0

        wait_until(has_archived_receipts, "the archiving of receipts", 40)
        require_committed(native_client.publish("events", "barrier", {"data": b""}))
        paused_node["process"].send_signal(signal.SIGCONT)
        response = first_try.connection.getresponse()
        print(
            f"retry: {retry.headers['etag']}; delayed first try: {response.status} "
            f"{response.getheader('etag')}"
        )
        content = client.send_request("GET", PATH).body
    report_findings(
        []
        if content == b"newer"
        else [f"the call executed twice, and replaced b'newer' with {content!r}"],
        "the later write remains",
    )


if __name__ == "__main__":
    main()
