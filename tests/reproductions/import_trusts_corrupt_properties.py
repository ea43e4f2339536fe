#!/usr/bin/env python3
"""MIG1, PROP6: an import of an export gives its target the properties of the exported table. Here
one reply to a GET of the export in S3 has a flipped bit in the schema, and the import has --verify.

With --control, no reply is damaged.
"""

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, put_part, run_main
from _backups_helpers import BitFlipProxy, describe_result, get_properties
from _deployment import report_findings

EXPECTED_ATTRIBUTES = {"schema": "price Decimal(18, 2)"}


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        change = {"type": "set_properties", "namespace": "t", "attributes": EXPECTED_ATTRIBUTES}
        commit_mutations(node, change)
        put_part(node, "t", "p1", {"data": b"rows"})
        output_directory = deployment.get_path("export")
        deployment.run_json("export", "t", output_directory)
        for path in filter(lambda path: path.is_file(), output_directory.rglob("*")):
            key = f"export/{path.relative_to(output_directory)}"
            deployment.send_store_request("PUT", key, path.read_bytes())

        proxy = BitFlipProxy(deployment.endpoint, b"18, 2)", b"18, 2)" if IS_CONTROL else b"18, 6)")
        result = deployment.run_command(
            "import", "copy", "s3://deed/export", "--verify", "--source-endpoint", proxy.url
        )
        properties = get_properties(node, "copy")
        actual = properties and properties["attributes"]
        is_wrong = actual != EXPECTED_ATTRIBUTES and (actual is not None or result.returncode == 0)
        summary = f"`import --verify` has {describe_result(result)}, and the attributes {actual}"
        report_findings([summary] * is_wrong, summary)


run_main(main)
