"""Clients that follow the change feed, and compare it with listings."""

import asyncio
import random
import time

from api_client import (
    get_path,
)
from min_revision_reads import MinRevisionReader
from recorder import get_versions


def apply_changes(recorder, feed, versions, revision, reply):
    """Applies the entries of `reply` to `versions`, and appends them to `feed`."""
    namespace = feed["namespace"]
    for change in reply.json["changes"]:
        is_valid = True
        for entry in change["removed"]:
            is_valid &= versions.pop(entry["name"], None) == entry["version"]
        is_valid &= not any(entry["name"] in versions for entry in change["added"])
        versions |= {entry["name"]: entry["version"] for entry in change["added"]}
        recorder.manifest_ids.update(
            {
                (namespace, entry["name"], entry["version"]): entry["manifest_id"]
                for entry in change["added"]
            }
        )
        if not is_valid:
            recorder.report_violation(
                "FEED2",
                "entry does not follow the subscriber's state",
                namespace,
                revision,
                change,
                reply,
            )
        feed["entries"].append(
            (
                change["operation_id"],
                [(entry["name"], entry["version"]) for entry in change["added"]],
                [(entry["name"], entry["version"]) for entry in change["removed"]],
                reply.end,
            )
        )


async def check_feed_revision(recorder, namespace, revision, versions, valid_until):
    contended_names = [f"c/{index}" for index in range(8)]
    await recorder.check_resolves_at_revision(
        namespace, revision, versions, contended_names, valid_until
    )
    if result := await recorder.list_parts(
        namespace, None, revision, 10000, valid_until=valid_until
    ):
        recorder.counts["compared feed revision"] += 1
        if difference := versions.items() ^ get_versions(result[1]).items():
            recorder.report_violation(
                "FEED1",
                "listing of a feed revision differs",
                namespace,
                revision,
                sorted(difference)[:8],
                result[0],
            )


def start_reads_after_change(recorder, namespace, revision, change):
    if record := recorder.operations.get(change["operation_id"]):
        reader = MinRevisionReader(recorder, namespace, revision, record["start"], record["id"])
        reader.start_reads(entry["name"] for entry in change["added"] + change["removed"])


async def run_subscriber(recorder, namespace, node, delay_s):
    while recorder.is_running():
        first, parts = await recorder.list_parts(namespace, limit=10000, is_required=True)
        versions, revision, fresh_time = get_versions(parts), first.json["revision"], first.start
        feed = {
            "namespace": namespace,
            "start": first.start,
            "listed": first.end,
            "entries": [],
            "is_complete": False,
        }
        recorder.feeds.append(feed)
        while time.time() < recorder.settle_time + 20:
            is_last, query = recorder.are_writers_done, recorder.select_attribute_query()
            reply = await recorder.client.send_request(
                recorder.select_node(node),
                "GET",
                get_path(namespace, "changes"),
                after=revision,
                timeout_s=3.5,
                timeout_ms=3000 if is_last else random.choice([0, 200, 1000]),
                **query,
            )
            if reply.status == 410:
                recorder.counts["feed expired"] += 1
                is_early = reply.end < fresh_time + recorder.options.retention - 2
                if is_early and not recorder.was_transferred_since(namespace, fresh_time):
                    recorder.report_violation(
                        "FEED5", "feed expired early", namespace, revision, fresh_time, reply
                    )
                break
            if reply.status != 200:
                await asyncio.sleep(0.05)
                continue
            apply_changes(recorder, feed, versions, revision, reply)
            for change in reply.json["changes"] if query else []:
                recorder.record_attributes(namespace, change["added"])
            # The next change may have committed up to several seconds before the last one.
            if reply.json["changes"]:
                fresh_time = max(
                    fresh_time,
                    min(
                        recorder.operations.get(change["operation_id"], {"start": 0})["start"]
                        for change in reply.json["changes"]
                    )
                    - 10,
                )
            revision = reply.json["revision"]
            if reply.json["changes"] and recorder.should_use_new_call(0.2):
                start_reads_after_change(recorder, namespace, revision, reply.json["changes"][-1])
            if random.random() < 0.02:
                valid_until = fresh_time + recorder.options.retention - 2
                await check_feed_revision(recorder, namespace, revision, versions, valid_until)
            if is_last and not reply.json["changes"]:
                feed["is_complete"] = True
                recorder.record_observation(
                    "feed_end", namespace, "", versions, reply.start, reply.end
                )
                return
            await asyncio.sleep(random.uniform(0, 2 * delay_s) if not is_last else 0)


def start_subscriber(recorder, namespace, node, delay_s):
    subscriber = run_subscriber(recorder, namespace, node, delay_s)
    recorder.subscribers.append(asyncio.create_task(recorder.run_client(subscriber)))
