#!/usr/bin/env python3
"""MIG1, MIG2: an import of an export in S3 that exits with 0 must give the exported names and
attributes.

One reply to a GET of the export's index has a flipped bit. With --control, no reply is damaged.
"""

from _assumptions import StoreProxy
from _backup import IS_CONTROL, OperatorDeployment, put_part, run_main
from _deployment import report_findings


class BitFlipProxy(StoreProxy):
    """Flips one bit of a part name in the first reply to a GET of the index."""

    flip_count = 0

    def handle_exchange(self, method, target, headers, body):
        status, reply_headers, content = self.forward_request(method, target, headers, body)
        if (
            method == "GET"
            and target.endswith(".jsonl")
            and self.flip_count == 0
            and not IS_CONTROL
        ):
            self.flip_count += 1
            content = content.replace(b'"name":"all_1_1_0"', b'"name":"all_1_9_0"')
        return status, reply_headers, content


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        for name in ("all_1_1_0", "all_2_2_0"):
            put_part(node, "table", name, {"data": name.encode()})
        output_directory = deployment.get_path("export")
        deployment.run_json("export", "table", output_directory)
        for path in filter(lambda path: path.is_file(), output_directory.rglob("*")):
            deployment.send_store_request(
                "PUT", f"export/{path.relative_to(output_directory)}", path.read_bytes()
            )

        result = deployment.run_command(
            "import",
            "copy",
            "s3://deed/export",
            "--verify",
            "--source-endpoint",
            BitFlipProxy(deployment.endpoint).url,
        )
        expected, actual = (
            deployment.list_manifest_ids("table"),
            deployment.list_manifest_ids("copy"),
        )
        is_wrong = (
            actual != expected if result.returncode == 0 else not actual.keys() <= expected.keys()
        )
        report_findings(
            [
                f"`import --verify` exited with {result.returncode}, and created "
                f"{sorted(actual)} instead of "
                f"{sorted(expected)}"
            ]
            if is_wrong
            else [],
            "the import created only exported names",
        )


run_main(main)
