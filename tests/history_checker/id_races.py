"""Sends different transactions with one operation id, beside waits and aborts in any namespace."""

import asyncio
import itertools
import random
import time

from api_client import get_path
from operation_ids import generate_aligned_id, generate_plain_id, get_first_name
from operations import Transaction, commit_mutations
from recorder import UnsettledError


class Candidate(Transaction):
    """One of the transactions of a race. No other race uses its names."""

    def start_record(self, index):
        self.record = self.recorder.start_operation(f"{self.id}/{index}", ["reused id"])
        self.answers = []
        self.first_name = get_first_name(self.namespaces[0], self.mutations)

    async def send_until_answered(self):
        recorder = self.recorder
        # A late candidate may reach the successor of the leader that has claimed the id.
        await asyncio.sleep(random.uniform(0, random.choice([0.03] * 5 + [1])))
        while time.time() < recorder.settle_time:
            if reply := await self.send_try(
                recorder.select_node(), random.choice([0.02, 3, 3, 10])
            ):
                self.record["tries"].append(reply.get_summary())
                if 0 < reply.status < 500:
                    self.answers.append(reply)
                    return
        recorder.report_violation("REC1", "reused id did not settle", self.record, reply)
        raise UnsettledError

    def is_committed(self):
        return self.answers[0].status == 200

    def complete_record(self):
        outcome = {"outcome": "committed" if self.is_committed() else "refused"}
        parts = self.answers[0].json.get("parts", [])
        added = [(part["namespace"], part["name"], part["version"]) for part in parts]
        self.record.update(outcome=outcome, end=self.answers[0].end, added=added)

    def __repr__(self):
        return repr(
            (
                self.record,
                [(mutation["namespace"], mutation["name"]) for mutation in self.mutations],
                self.answers,
            )
        )


class IdRace:
    def __init__(self, recorder):
        self.recorder, self.lookups = recorder, []
        self.namespaces = [*recorder.hot_namespaces[:2], "arace", "zrace"]
        self.candidates = [
            Candidate(recorder, self.generate_puts()) for _ in range(random.randint(1, 3))
        ]
        first, self.aligned_home = self.candidates[0], None
        if random.random() < 0.5:  # An equal first name, with other content.
            files = {"data": ((next(recorder.serial), 20),)}
            self.candidates.append(
                Candidate(recorder, [put | {"files": files} for put in first.mutations])
            )
        self.id = generate_plain_id()
        if recorder.should_align_id():
            self.aligned_home = first.namespaces[0]
            self.id = generate_aligned_id(
                self.aligned_home, get_first_name(self.aligned_home, first.mutations)
            )
        for index, candidate in enumerate(self.candidates):
            candidate.id = self.id
            candidate.start_record(index)

    def generate_puts(self):
        serials = itertools.islice(self.recorder.serial, random.choice([1, 1, 2, 3]))
        return [
            {
                "type": "put",
                "namespace": random.choice(self.namespaces[:1] + self.namespaces),
                "name": f"race/{serial}",
                "files": {"data": ((serial, 20),)},
            }
            for serial in serials
        ]

    def report_violation(self, promise, text):
        self.recorder.report_violation(
            promise, text, self.aligned_home, *self.candidates, *self.lookups
        )

    async def send_lookup(self):
        await asyncio.sleep(random.uniform(0, 0.05))
        method, namespace = random.choice(["GET", "DELETE"]), random.choice(self.namespaces)
        path = get_path(namespace, "operations", self.id)
        is_named = self.recorder.should_use_new_call(0.6)
        first_name = random.choice(self.candidates).first_name if is_named else None
        reply = await self.recorder.send_request(method, path, timeout_s=0.3, first_name=first_name)
        self.lookups.append((method, namespace, first_name, reply))

    def check_answers(self):
        has_abort = any(
            method == "DELETE" and reply.status != 400 for method, _, _, reply in self.lookups
        )
        valid = [
            candidate
            for candidate in self.candidates
            if self.aligned_home in (None, candidate.namespaces[0])
        ]
        for candidate in self.candidates:
            statuses = {reply.status for reply in candidate.answers}
            conflicts = [
                other
                for other in valid
                if other is not candidate and set(other.namespaces) & set(candidate.namespaces)
            ]
            expected = (
                {400} if candidate not in valid else {200, 412, 422} if conflicts else {200, 412}
            )
            self.recorder.counts[f"id race {sorted(statuses)}"] += 1
            if not statuses <= expected or (200 in statuses and len(statuses) > 1):
                self.report_violation("OUT2", f"tries with a reused id got {sorted(statuses)}")
            # With different first names, they may reach different shards.
            twins = [other for other in conflicts if other.first_name == candidate.first_name]
            if (candidate.is_committed() and any(other.is_committed() for other in twins)) or any(
                reply.json.get("reason") == "already_exists" for reply in candidate.answers
            ):
                self.report_violation("OUT2", "two operations with one id and first name ran")
            if not has_abort and any(
                reply.json.get("reason") == "aborted" for reply in candidate.answers
            ):
                self.report_violation("OUT3", "aborted without an abort")

    def have_equal_parts(self, *replies):
        """Releases before 0.5 return no sequence."""
        end_time = self.recorder.cluster.older_nodes_end_time
        ignored = {"sequence": None} if any(reply.start < end_time for reply in replies) else {}
        first, second = ([part | ignored for part in reply.json["parts"]] for reply in replies)
        return first == second

    def check_lookups(self):
        for method, namespace, first_name, reply in self.lookups:
            self.recorder.counts[f"id race {method} {reply.status}"] += 1
            selected = [
                candidate
                for candidate in self.candidates
                if candidate.is_committed() and first_name in (None, candidate.first_name)
            ]
            commits = [each.answers[0] for each in selected if namespace in each.namespaces]
            is_reused = len(self.candidates) > 1
            if reply.status == 200:
                # The claim of a rejected candidate leads to the operation that won in its home.
                is_valid = any(self.have_equal_parts(reply, each.answers[0]) for each in selected)
            elif reply.status == 422:
                is_valid = is_reused and (first_name is None or not commits)
            elif reply.status == 412 and (method, first_name) == ("GET", None):
                is_valid = is_reused or not commits  # It may be the other operation's outcome.
            elif reply.status == 400:
                is_valid = self.aligned_home not in (None, namespace) and all(
                    commit.end > reply.start for commit in commits
                )
            else:
                is_valid = not 0 < reply.status < 500 or not commits
            if not is_valid:
                self.report_violation("OUT2", f"{method} of a reused id got {reply.status}")

    async def check_and_remove_parts(self, candidate):
        versions = {part[:2]: part[2] for part in candidate.record["added"]}
        for mutation in candidate.mutations:
            namespace, name = key = mutation["namespace"], mutation["name"]
            reply = await self.recorder.send_until_answered(
                "GET", get_path(namespace, "parts", name)
            )
            if reply.json.get("version") != versions.get(key):
                self.report_violation("OUT1", "a part contradicts the answer to a reused id")
            elif key in versions:
                removal = {"type": "remove", "namespace": namespace, "name": name}
                record = await commit_mutations(self.recorder, [removal])
                while record["outcome"]["reason"] == "aborted":  # By its own client.
                    record = await commit_mutations(self.recorder, [removal])
                if record["outcome"]["outcome"] == "committed":
                    record["removed"] = [(*key, versions[key])]

    async def run_race(self):
        for _ in range(2):  # The second round repeats the calls after their first answers.
            lookups = [self.send_lookup() for _ in range(random.choice([0, 1, 2]))]
            await asyncio.gather(
                *lookups, *(candidate.send_until_answered() for candidate in self.candidates)
            )
        self.check_answers()
        self.check_lookups()
        # A committed candidate removes its parts before another with its names looks for them.
        for candidate in sorted(self.candidates, key=Candidate.is_committed, reverse=True):
            candidate.complete_record()
            await self.check_and_remove_parts(candidate)


async def run_id_races(recorder):
    while recorder.is_running():
        await IdRace(recorder).run_race()
        await recorder.wait_between_calls(0.01)
