#!/usr/bin/env python3
"""SEC3, RD5: a token without `write` creates no namespace, and only written ones are listed.

A token that can only read "db." opens a view of an absent namespace. It then sends a transaction
that clones from two absent namespaces, which is refused. No command removes a namespace's name.
With --control, both requests use an existing namespace.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, run_main
from _collector import call_node
from _deployment import build_tar, report_findings

ACCESS_FILE = """
[tokens.owner]
secret = "owner"
write = [""]

[tokens.reader]
secret = "reader"
read = ["db."]
write-names = ["scratch"]
"""


def main():
    with OperatorDeployment() as deployment:
        access_path = deployment.get_path("access.toml")
        access_path.write_text(ACCESS_FILE)
        node = deployment.start_node("server", "--access-file", str(access_path))

        def call_api(token, method, path, body=None, **query):
            headers = {"Authorization": f"Bearer {token}"}
            return call_node(node, method, f"/v1/{path}", body, headers, **query)

        status, _ = call_api("owner", "PUT", "namespaces/db.t/parts/p", build_tar({"data": b"1"}))
        check_setup(status == 200, f"the publish got {status}")
        view_namespace, *sources = ["db.t"] * 3 if IS_CONTROL else ["db.view", "db.a", "db.b"]
        call_api("reader", "POST", f"namespaces/{view_namespace}/views")
        clone = {"type": "clone", "name": "p", "to_namespace": "scratch"}
        mutations = [clone | {"namespace": source, "to_name": source} for source in sources]
        call_api("reader", "POST", "transactions", {"mutations": mutations})
        namespaces = call_api("owner", "GET", "namespaces", prefix="db.")[1]["namespaces"]
    summary = f"the pool lists {namespaces}"
    report_findings([summary] * (namespaces != ["db.t"]), summary)


run_main(main)
