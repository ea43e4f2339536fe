#!/usr/bin/env python3
"""WIDE5, LIM1: the PUT of a file can be repeated, also in a part with the permitted 100,000 files.

With --control, no PUT is repeated.
"""

from concurrent.futures import ThreadPoolExecutor

from _clients_helpers import format_finish_body
from _deployment import Deployment, report_findings
from _leads_helpers import IS_CONTROL, get_json
from _repair import require
from _shards import Connection

FILE_COUNT = 100_000

with Deployment() as deployment:
    node = deployment.start_node("server")
    upload_id = get_json(node, "/v1/namespaces/t/open-uploads", "POST")["upload_id"]
    target = f"/v1/namespaces/t/uploads/{upload_id}"

    put_numbers = {}

    def put_files(indexes):
        connection, statuses = Connection(node), set()
        for index in indexes:
            status, reply = connection.send_json("PUT", f"{target}/files/{index}", b"x")
            statuses.add(status)
            put_numbers[index] = reply.get("put_number")
        return statuses

    with ThreadPoolExecutor(2) as executor:
        statuses = set().union(*executor.map(put_files, (range(i, FILE_COUNT, 2) for i in (0, 1))))
    require(statuses == {200}, f"the first PUTs got {statuses}")
    repeat_statuses = put_files([] if IS_CONTROL else [0])
    finish_body = format_finish_body(list(put_numbers.values()))
    finish_status = Connection(node).send_json("POST", target, finish_body)[0]
summary = f"the repeated PUT got {repeat_statuses}, and the finishing request {finish_status}"
report_findings([summary] * (finish_status != 200), summary)
