"""Checks that the snapshots and clones of one transaction read all their sources at one instant."""

import asyncio
import itertools
import random
import time

from api_client import get_path
from operations import commit_mutations

NAMES = [f"p{index}" for index in range(4)]


class CopyGroup:
    """One writer overwrites the parts of three namespaces, while other clients copy them."""

    def __init__(self, recorder, index):
        self.recorder = recorder
        self.namespaces = [f"source{index}{suffix}" for suffix in "abc"]
        self.keys = list(itertools.product(self.namespaces, NAMES))
        self.states = []  # The label of each key, and the bounds of the commit that set them.

    async def overwrite_parts(self, keys):
        label, labels = (
            str(next(self.recorder.serial)),
            self.states[-1]["labels"] if self.states else {},
        )
        state = {
            "start": time.time(),
            "end": float("inf"),
            "labels": labels | dict.fromkeys(keys, label),
        }
        self.states.append(state)
        put = {"type": "put", "overwrite": True, "files": {"data": ((label, 10),)}}
        put["attributes"] = {"label": label}
        record = await commit_mutations(
            self.recorder,
            [put | {"namespace": namespace, "name": name} for namespace, name in keys],
        )
        state["end"] = record["end"]
        if record["outcome"]["outcome"] != "committed":
            self.states.pop()

    def generate_copies(self, target_prefix):
        """Returns the mutations, and the source key of each target key."""
        mutations, sources = [], {}
        for namespace in random.sample(self.namespaces, random.randint(1, 3)):
            if random.random() < 0.4:
                target = f"{target_prefix}.{namespace}"
                mutations.append({"type": "drop", "namespace": target, "permanent": True})
                mutations.append(
                    {"type": "snapshot", "namespace": namespace, "to_namespace": target}
                )
                sources |= {(target, name): (namespace, name) for name in NAMES}
                continue
            for name in random.sample(NAMES, random.randint(1, 3)):
                clone = {"type": "clone", "namespace": namespace, "name": name, "overwrite": True}
                clone |= {"to_namespace": target_prefix, "to_name": f"{namespace}/{name}"}
                mutations.append(
                    clone | ({"files": {"extra": ((0, 10),)}} if random.random() < 0.1 else {})
                )
                sources[target_prefix, clone["to_name"]] = namespace, name
        return mutations, sources

    async def check_copies(self, target_prefix):
        recorder, (mutations, sources) = self.recorder, self.generate_copies(target_prefix)
        record = await commit_mutations(recorder, mutations)
        if record["outcome"]["outcome"] != "committed":
            if record["outcome"]["reason"] not in ("aborted", "upload_lost"):
                recorder.report_violation("TX2", "copies of existing parts were refused", record)
            return
        labels = {}
        for (namespace, name), source in sources.items():
            reply = await recorder.send_until_answered("GET", get_path(namespace, "parts", name))
            labels[source] = reply.json.get("attributes", {}).get("label")
        recorder.counts["compared instants of copies"] += 1
        states = [
            state
            for state, successor in itertools.pairwise([*self.states, {"end": float("inf")}])
            if state["start"] <= record["end"] and successor["end"] >= record["start"]
        ]
        if not any(labels.items() <= state["labels"].items() for state in states):
            recorder.report_violation(
                "TX5", "copies show no single instant", labels, mutations, record, *states[:9]
            )

    async def run_writer(self):
        while self.recorder.is_running():
            await self.overwrite_parts(random.sample(self.keys, random.choice([1, 1, 2, 6, 12])))
            await self.recorder.wait_between_calls(0.003)

    async def run_copier(self, target_prefix):
        while self.recorder.is_running():
            if not self.recorder.cluster.older_indexes:  # Releases before 0.5 lack this promise.
                await self.check_copies(target_prefix)
            await self.recorder.wait_between_calls(0.02)

    async def run_clients(self):
        while not self.states:
            await self.overwrite_parts(self.keys)
        copiers = [self.run_copier(f"{letter}copy{next(self.recorder.serial)}") for letter in "az"]
        await asyncio.gather(*map(self.recorder.run_client, [self.run_writer(), *copiers]))
