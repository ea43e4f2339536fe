"""Uses one table as a database engine does, with properties, sequences, TTLs and deletions."""

import asyncio
import collections
import random
import time

from api_client import get_path
from operation_ids import generate_aligned_id, generate_plain_id

WRITER_COUNT = 6
# The clocks of two leaders may differ by this much.
TTL_PRECISION_S = 2


class EngineTable:
    """One client changes the properties, so their states are numbered. No name is bound twice."""

    def __init__(self, recorder, index):
        self.recorder, self.namespace = recorder, f"engine{index}"
        self.states = []  # Each is None for a deletion, or has the `version` once that is known.
        self.confirmed_index = 0  # Of the newest state that an answer has shown.
        self.max_sequences = collections.Counter()  # By shard key.
        self.listed_sequences = {}  # Of the previous listing, by shard key.
        self.bound, self.min_removal_times, self.absent_names, self.sources = {}, {}, set(), []

    async def commit(self, mutations, shard_key=""):
        is_aligned = self.recorder.should_align_id()
        key = generate_aligned_id(self.namespace, shard_key) if is_aligned else generate_plain_id()
        body = {"mutations": [{"namespace": self.namespace} | entry for entry in mutations]}
        return await self.recorder.send_until_answered(
            "POST", "/v1/transactions", body, {"Idempotency-Key": key}
        )

    async def change_properties(self, is_deletion):
        previous = self.states[-1] if self.states else None
        state = None if is_deletion else {"attributes": {"schema": str(len(self.states))}}
        mutation = {"type": "delete_namespace", "if_version": previous and previous["version"]}
        if state:
            mutation |= state | {"type": "set_properties", "shard_key_delimiter": "/"}
        self.states.append(state)
        reply = await self.commit([mutation])
        self.recorder.counts[f"engine {mutation['type']}"] += 1
        if reply.status != 200:
            self.recorder.report_violation("ENG1", "a change of the properties failed", reply)
        elif state:
            state["version"] = reply.json["parts"][0]["version"]
        self.confirmed_index = len(self.states) - 1

    async def run_changes(self):
        while self.recorder.is_running():
            await self.recorder.sleep_within_run(random.uniform(0.2, 4 if self.states[-1] else 1))
            await self.change_properties(bool(self.states[-1]) and random.random() < 0.15)

    def generate_mutations(self):
        mutations = []
        for _ in range(random.choice([1, 1, 1, 2])):
            name = f"k{random.randrange(8)}/{next(self.recorder.serial)}"
            mutations.append({"type": "put", "name": name, "empty": True})
            if random.random() < 0.3:
                ttl_ms = mutations[-1]["ttl_ms"] = random.randint(100, 8000)
                self.min_removal_times[name] = time.time() + ttl_ms / 1000 - TTL_PRECISION_S
        for _ in range(3 if len(self.sources) > 50 else 0):
            source = self.sources.pop(0)
            self.min_removal_times[source["name"]] = 0
            mutations.append(
                {"type": "remove", "name": source["name"], "if_version": source["version"]}
            )
        return mutations

    async def write_parts(self):
        start_index, max_sequences = self.confirmed_index, self.max_sequences.copy()
        required_index = max(0, start_index - (random.random() < 0.1))
        mutations = self.generate_mutations()
        version = (self.states[required_index] or {}).get("version")
        if version:
            mutations.append({"type": "require_properties", "if_version": version})
        reply = await self.commit(mutations, mutations[0]["name"][:3])
        self.recorder.counts[f"engine write {reply.status}"] += 1
        possible_states = self.states[start_index:]
        if reply.status == 200:
            is_valid = any(possible_states) and (not version or required_index == start_index)
        else:
            is_valid = (
                reply.status == 412
                and {
                    "put": not all(possible_states),
                    "remove": True,
                    "require_properties": required_index < len(self.states) - 1,
                }[mutations[reply.json.get("mutation_index", 0)]["type"]]
            )
        if not is_valid:
            self.recorder.report_violation(
                "ENG1", "a write ignored the properties", mutations, reply
            )
        absent_type = "remove" if reply.status == 200 else "put"
        self.absent_names |= {entry["name"] for entry in mutations if entry["type"] == absent_type}
        for part in reply.json.get("parts", []):
            key = part["name"][:3]
            if part["sequence"] <= max_sequences[key]:
                self.recorder.report_violation("ENG2", "a sequence has not risen", reply)
            self.max_sequences[key] = max(self.max_sequences[key], part["sequence"])
            self.bound[part["name"]] = start_index
            self.sources.append(part)

    async def read_properties(self):
        start_index = self.confirmed_index
        reply = await self.recorder.send_until_answered(
            "GET", get_path(self.namespace, "properties")
        )
        expected = [state and state["attributes"] for state in self.states[start_index:]]
        if reply.json.get("attributes") in expected:
            index = start_index + expected.index(reply.json.get("attributes"))
            self.confirmed_index = max(self.confirmed_index, index)
        else:
            self.recorder.report_violation("ENG1", "stale properties", start_index, reply)

    async def list_namespaces(self):
        start_index = self.confirmed_index
        reply = await self.recorder.send_until_answered(
            "GET", "/v1/namespaces", prefix=self.namespace
        )
        if (self.namespace in reply.json["namespaces"]) not in map(bool, self.states[start_index:]):
            self.recorder.report_violation("ENG1", "a listing contradicts a deletion", reply)

    async def list_parts(self):
        absent_names, bound = set(self.absent_names), dict(self.bound)
        listing = await self.recorder.list_parts(self.namespace, limit=10000)
        if not listing:
            return
        parts, sequences = listing[1], collections.defaultdict(set)
        self.recorder.counts["engine listings"] += 1
        for name, part in parts.items():
            sequences[name[:3]].add(part["sequence"])
            earlier = self.listed_sequences.get(name[:3], ())
            if part["sequence"] < max(earlier, default=0) and part["sequence"] not in earlier:
                self.recorder.report_violation("ENG2", "a lower sequence appeared later", part)
        if revived := absent_names & parts.keys():
            self.recorder.report_violation("OUT1", "removed or refused parts are listed", revived)
        for name in bound.keys() - parts.keys():
            del self.bound[name]
            if self.min_removal_times.get(name, float("inf")) > time.time() and all(
                self.states[bound[name] :]
            ):
                self.recorder.report_violation("ENG3", "a part is absent too early", name)
        self.listed_sequences = sequences

    async def repeat_call(self, call, delay_s):
        while self.recorder.is_running():
            await call()
            await self.recorder.wait_between_calls(delay_s)

    async def run_clients(self):
        while not self.recorder.should_use_new_call(1):
            if not self.recorder.is_running():
                return
            await asyncio.sleep(0.5)
        await self.change_properties(is_deletion=False)
        await asyncio.gather(
            self.run_changes(),
            *(self.repeat_call(self.write_parts, 0.01) for _ in range(WRITER_COUNT)),
            self.repeat_call(self.read_properties, 0.05),
            self.repeat_call(self.list_namespaces, 0.5),
            self.repeat_call(self.list_parts, 0.5),
        )
