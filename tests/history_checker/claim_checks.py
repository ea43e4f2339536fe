"""Parts with a TTL that are renewed, renamed, made permanent or abandoned near their expiry."""

import asyncio
import random
import time

from api_client import get_path
from engine_checks import TTL_PRECISION_S
from operations import commit_mutations

NAMESPACE = "claims"
HOLDER_COUNT = 16


class ClaimHolder:
    """The only writer of its names. It has at most one claim."""

    def __init__(self, recorder, versions_by_sequence):
        self.recorder, self.versions_by_sequence = recorder, versions_by_sequence
        self.permanent_versions = {}
        self.part, self.ttl_ms, self.valid_until = None, 0, 0

    def generate_put(self):
        self.ttl_ms = random.randint(500, 5000)
        return {"type": "put", "empty": True, "ttl_ms": self.ttl_ms}

    def generate_name(self):
        return f"claim{next(self.recorder.serial)}"

    def check_sequence(self, part):
        previous, version = self.part, part["version"]
        if self.versions_by_sequence.setdefault(part["sequence"], version) != version:
            self.recorder.report_violation("ENG2", "a sequence was reused", part)
        has_same_name = previous and previous["name"] == part["name"]
        if has_same_name and part["sequence"] <= previous["sequence"]:
            self.recorder.report_violation("ENG2", "a sequence has not risen", previous, part)

    async def commit_mutation(self, mutation):
        """Returns whether it has committed. Only an expiry or an abort may refuse it."""
        record = await commit_mutations(self.recorder, [mutation | {"namespace": NAMESPACE}])
        outcome = record["outcome"]
        if outcome["outcome"] == "committed":
            self.check_sequence(outcome["parts"][0])
            self.part = outcome["parts"][0]
            self.valid_until = record["start"] + self.ttl_ms / 1000 - TTL_PRECISION_S
        elif outcome["reason"] != "aborted":
            if outcome["reason"] != "not_found" or record["end"] < self.valid_until:
                self.recorder.report_violation("ENG3", "a claim ended early", self.part, record)
            self.part = None
        return outcome["outcome"] == "committed"

    async def change_claim(self):
        recorder, part = self.recorder, self.part
        await recorder.sleep_within_run(random.uniform(0, self.ttl_ms / 1000 + 3))
        reply = await recorder.send_request("GET", get_path(NAMESPACE, "parts", part["name"]))
        if reply.status == 404 and reply.end < self.valid_until:
            recorder.report_violation("ENG3", "a claim is absent too early", part, reply)
        kind = random.choice(["renew", "renew", "rename", "make permanent", "abandon"])
        recorder.counts[f"claim {kind} after {reply.status}"] += 1
        if kind == "abandon":
            self.part = None
            return
        mutation = {"name": part["name"], "if_version": part["version"]}
        if kind == "rename":
            mutation |= {"type": "rename", "to_name": self.generate_name()}
        else:
            mutation |= self.generate_put() if kind == "renew" else {"type": "put", "empty": True}
        if not await self.commit_mutation(mutation):
            return
        if reply.status == 404:
            recorder.report_violation("ENG3", "an expired claim was changed", part, reply)
        if kind == "make permanent":
            self.permanent_versions[part["name"]], self.part = self.part["version"], None

    async def run_client(self):
        while self.recorder.is_running():
            if self.part:
                await self.change_claim()
            else:
                await self.commit_mutation(self.generate_put() | {"name": self.generate_name()})


async def wait_for_expiry(recorder, permanent_versions):
    """In the end, the namespace has exactly the parts without a TTL."""
    while True:
        _, parts = await recorder.list_parts(NAMESPACE, is_required=True)
        actual = {name: part["version"] for name, part in parts.items() if "ttl_ms" not in part}
        if difference := actual.items() ^ permanent_versions.items():
            recorder.report_violation("B1", "the parts without a TTL differ", difference)
            return
        if len(parts) == len(actual):
            return
        if time.time() > recorder.settle_time:
            remaining_parts = [part for part in parts.values() if "ttl_ms" in part]
            recorder.report_violation("ENG4", "parts have not expired", remaining_parts[:3])
            return
        await asyncio.sleep(0.5)


async def run_claim_holders(recorder):
    while time.time() < recorder.cluster.older_nodes_end_time and recorder.is_running():
        await asyncio.sleep(0.5)
    versions_by_sequence = {}
    holders = [ClaimHolder(recorder, versions_by_sequence) for _ in range(HOLDER_COUNT)]
    await asyncio.gather(*(holder.run_client() for holder in holders))
    await wait_for_expiry(
        recorder, dict(item for holder in holders for item in holder.permanent_versions.items())
    )
