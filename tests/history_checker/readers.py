"""Clients that observe the namespaces of the writers."""

import asyncio
import json
import random
import time

from api_client import (
    get_path,
)
from min_revision_reads import MinRevisionReader
from operation_ids import generate_plain_id
from recorder import get_versions


async def observe_earlier_time(recorder, node, namespace):
    instant = time.time() - random.uniform(0, min(5, recorder.options.retention / 2))
    reply = await recorder.client.send_request(
        recorder.select_node(node),
        "POST",
        get_path(namespace, "restores"),
        {"time_ms": int(instant * 1000), "dry_run": True},
    )
    recorder.counts[f"restore time_ms {reply.status}"] += 1
    if reply.status == 200 and (
        result := await recorder.list_parts(namespace, None, reply.json["revision"])
    ):
        recorder.record_observation(
            "restore_at",
            namespace,
            "",
            get_versions(result[1]),
            *recorder.get_restore_bounds(instant, reply),
            repr(reply),
        )


async def run_reader(recorder, node, delay_s):
    while recorder.is_running():
        await recorder.wait_between_calls(delay_s)
        namespace, prefix = (
            random.choice(recorder.hot_namespaces[:1] + recorder.read_namespaces),
            random.choice([None, None, None, "c/", "o1"]),
        )
        if random.random() < 0.1:
            await observe_earlier_time(recorder, node, namespace)
            continue
        if not (
            result := await recorder.list_parts(
                namespace, prefix, limit=random.choice([60, 1000, 10000]), node=node
            )
        ):
            continue
        first, parts = result
        recorder.manifest_ids.update(
            {
                (namespace, name, entry["version"]): entry["manifest_id"]
                for name, entry in parts.items()
            }
        )
        recorder.record_observation(
            "listing",
            namespace,
            prefix or "",
            get_versions(parts),
            first.start,
            first.end,
            (first.node, first.json["revision"]),
        )
        contended_names = [f"c/{index}" for index in range(8) if prefix != "o1"]
        if recorder.should_use_new_call(0.5):
            reader = MinRevisionReader(recorder, namespace, first.json["revision"], first.start)
            newest_names = sorted(parts, key=lambda name: parts[name]["commit_time_ms"])[-4:]
            reader.start_reads(newest_names + contended_names[:2], prefix or "")
        await recorder.check_resolves_at_revision(
            namespace,
            first.json["revision"],
            get_versions(parts),
            contended_names,
            first.start + recorder.options.retention,
        )
        if names := random.sample(list(parts), min(len(parts), 25)):
            reply = await recorder.client.send_request(
                recorder.select_node(node),
                "POST",
                get_path(namespace, "resolves"),
                {"parts": [{"name": name} for name in names]},
            )
            for name, entry in (
                zip(names, reply.json["parts"], strict=True) if reply.status == 200 else []
            ):
                recorder.record_observation(
                    "resolve",
                    namespace,
                    [name],
                    {name: entry["version"]} if entry else {},
                    reply.start,
                    reply.end,
                    reply.node,
                )
            for name in names[:2]:
                if part := recorder.parts.get((namespace, name, parts[name]["version"])):
                    await recorder.verify_bytes(
                        namespace, name, part, first.start + recorder.options.retention, "RD3"
                    )


async def run_interrupted_client(recorder):
    """Sends requests that change no modelled part, with short timeouts and early disconnects."""
    revisions = {}
    while recorder.is_running():
        await asyncio.sleep(0.005)
        namespace, name = random.choice(recorder.read_namespaces), f"c/{random.randrange(8)}"
        revision, time_ms = revisions.get(namespace), int(time.time() * 1000 - 500)
        method, segments, body, query = random.choice(
            [
                ("GET", ["parts"], b"", {"limit": 50}),
                ("GET", ["parts"], b"", {"revision": revision, "delimiter": "/"}),
                ("GET", ["parts", name, "archive"], b"", {}),
                ("GET", ["changes"], b"", {"after": revision}),
                ("GET", ["changes"], b"", {}),
                ("GET", ["views"], b"", {}),
                ("POST", ["views"], b"", {"lease_ms": 500}),
                (
                    "POST",
                    ["resolves"],
                    {"parts": [{"name": f"c/{index}"} for index in range(8)]},
                    {},
                ),
                ("POST", ["reads"], {"ranges": [{"path": "data"}], "parts": [{"name": name}]}, {}),
                (
                    "POST",
                    ["restores"],
                    {
                        "time_ms": time_ms,
                        "prefix": "c/",
                        "to_namespace": f"scratch{random.randrange(3)}",
                        "keep_existing": True,
                    },
                    {},
                ),
                ("POST", ["snapshots"], {"to_namespace": f"scratch{random.randrange(3)}"}, {}),
                ("GET", ["operations", generate_plain_id()], b"", {}),
                ("DELETE", ["operations", generate_plain_id()], b"", {}),
            ]
        )
        if random.random() < 0.03:
            method, namespace, segments, body, query = (
                "DELETE",
                f"scratch{random.randrange(3)}",
                [],
                b"",
                {},
            )
        timeout_s, disconnect_s = random.choice(
            [(random.uniform(0, 0.04), None), (1, random.uniform(0.0005, 0.04))]
        )
        reply = await recorder.send_request(
            method, get_path(namespace, *segments), body, None, timeout_s, disconnect_s, **query
        )
        if reply.status == 200 and segments == ["parts"] and random.random() < 0.1:
            revisions[namespace] = reply.json["revision"]


async def run_command_reader(recorder):
    """Lists with processes that read only the store, and verifies the evidence of outcomes."""
    while recorder.is_running():
        await asyncio.sleep(0.5)
        namespace, start = random.choice(recorder.read_namespaces), time.time()
        flags = ["--include-attributes"] if recorder.select_attribute_query() else []
        exit_code, output, errors = await recorder.cluster.run_command(
            "ls",
            namespace,
            "--json",
            *flags,
            timeout_s=max(1, min(25, recorder.end_time - start + 3)),
        )
        if exit_code == 0:
            listing = json.loads(output)
            if flags:
                recorder.record_attributes(namespace, listing["parts"])
            recorder.record_observation(
                "command_listing",
                namespace,
                "",
                {entry["name"]: entry["version"] for entry in listing["parts"]},
                start,
                time.time(),
                listing["revision"],
            )
        elif "corrupt" in errors:
            text = "deed ls reported corrupt"
            recorder.check_client_error(text, "corrupt", errors, start, time.time())
        records = (
            record for record in reversed(recorder.operations.values()) if record.get("evidence")
        )
        if (record := next(records, None)) is None:
            continue
        exit_code, output, errors = await recorder.cluster.run_command(
            "operation",
            record["home"],
            record["id"],
            "--verify",
            "--json",
            "--timeout",
            "3",
            timeout_s=10,
        )
        recorder.counts[f"verified evidence {exit_code}"] += 1
        if (
            exit_code in (0, 3)
            and json.loads(output)["outcome"] != record["outcome"]["outcome"]
            or (exit_code == 1 and "contradict" in errors + output)
        ):
            recorder.report_violation(
                "OUT6", "evidence contradicts the outcome", record, output, errors
            )
