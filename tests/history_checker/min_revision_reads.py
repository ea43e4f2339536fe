"""Reads with `min_revision`, which must show the state of that revision or a later one."""

import random

from api_client import get_content, get_path
from planted_faults import revision_start_times
from recorder import get_versions

MAX_NAME_COUNT = 12


class MinRevisionReader:
    """The instant of `revision` is at or after `start_time`, and not before `operation_id`."""

    def __init__(self, recorder, namespace, revision, start_time, operation_id=None):
        self.recorder, self.namespace, self.revision = recorder, namespace, revision
        self.start_time, self.operation_id = start_time, operation_id
        revision_start_times[revision] = min(
            start_time, revision_start_times.get(revision, start_time)
        )

    async def send_request(self, method, *segments, body=b"", **query):
        path = get_path(self.namespace, *segments)
        return await self.recorder.send_request(
            method, path, body, min_revision=self.revision, **query
        )

    def record_versions(self, scope, versions, reply):
        self.recorder.record_observation(
            "min_revision",
            self.namespace,
            scope,
            versions,
            self.start_time,
            reply.end,
            (self.revision, reply.get_summary()),
            self.operation_id,
        )

    def record_version(self, name, version, reply):
        self.record_versions([name], {name: version} if version else {}, reply)

    def check_failure(self, reply):
        """The revision never expires, so only a failure of a node or the store is valid."""
        if 0 < reply.status < 500:
            text = f"read with min_revision got {reply.status}"
            self.recorder.report_violation("MIN1", text, self.namespace, self.revision, reply)

    async def resolve_name(self, names):
        reply = await self.send_request("GET", "parts", names[0])
        if reply.status in (200, 404):
            self.record_version(names[0], reply.json.get("version"), reply)
        else:
            self.check_failure(reply)

    async def resolve_names(self, names):
        body = {"parts": [{"name": name} for name in names]}
        reply = await self.send_request("POST", "resolves", body=body)
        if reply.status != 200:
            self.check_failure(reply)
            return
        for name, entry in zip(names, reply.json["parts"], strict=True):
            self.record_version(name, entry and entry["version"], reply)

    async def read_file(self, names):
        recorder, name = self.recorder, names[0]
        reply = await self.send_request("GET", "parts", name, "files", "data")
        if reply.status == 200:
            version = reply.headers["etag"].strip('"')
            self.record_version(name, version, reply)
            part = recorder.parts.get((self.namespace, name, version))
            if part and reply.body != get_content(part.files["data"]):
                recorder.report_violation("RD2", "wrong bytes", self.namespace, name, reply)
        elif reply.status == 404:
            self.record_version(name, None, reply)
        elif reply.status != 410 or reply.end < reply.start + recorder.options.retention:
            self.check_failure(reply)

    async def list_prefix(self, prefix):
        reply = await self.send_request("GET", "parts", prefix=prefix or None, limit=300)
        if reply.status != 200:
            self.check_failure(reply)
        elif not reply.json["truncated"]:
            entries = {entry["name"]: entry for entry in reply.json["parts"]}
            self.record_versions(prefix, get_versions(entries), reply)

    async def run_reads(self, names, prefix):
        if random.random() < 0.1:
            await self.recorder.sleep_within_run(random.uniform(0, 30), overrun_s=2)
        for _ in range(2):
            if not names or (prefix is not None and random.random() < 0.2):
                await self.list_prefix(prefix or "")
            else:
                read = random.choice([self.resolve_name, self.resolve_names, self.read_file])
                await read(random.sample(names, min(len(names), MAX_NAME_COUNT)))

    def start_reads(self, names, prefix=None):
        """Reads some of `names`, or lists `prefix`, beside the caller."""
        self.recorder.start_check(self.run_reads(list(set(names)), prefix))


def start_reads_after_commit(recorder, record, other_names, prefix):
    """Sometimes reads the names that the committed `record` has changed, and `other_names`."""
    if record["start"] < recorder.cluster.older_nodes_end_time or random.random() > 0.3:
        return
    home = record["home"]
    if not record["revision"]:
        recorder.report_violation("MIN1", "committed outcome has no revision", record)
        return
    changed_parts = record["added"][:MAX_NAME_COUNT] + record["removed"][:MAX_NAME_COUNT]
    names = [name for namespace, name, _ in changed_parts if namespace == home]
    reader = MinRevisionReader(recorder, home, record["revision"], record["start"], record["id"])
    reader.start_reads(names + other_names, prefix)
