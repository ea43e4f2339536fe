#!/usr/bin/python3
"""Checks that one commit instant for each operation explains all observations of a record.

Usage: record_checker.py OUTPUT_DIRECTORY/record.pickle

A part is a tuple (namespace, name, version). The id None is an operation that never commits.
"""

import collections
import itertools
import pickle
import sys
from pathlib import Path

INFINITY = float("inf")
PROMISE_BY_KIND = {
    "snapshot": "TX5",
    "restore_at": "VIEW7",
    "feed_end": "FEED1",
    "min_revision": "MIN1",
}


class UnexplainedObservationError(Exception):
    """Its arguments are a description and details."""


class RecordChecker:
    def __init__(self, record):
        self.record, self.operations = record, record["operations"]
        self.violations, self.counts = [], collections.Counter()
        # The effects of an unsettled operation are unknown, so absence then proves nothing.
        self.is_complete = (
            not record["uncertain_prefixes"]
            and not record["ended_early"]
            and all(operation["outcome"] for operation in self.operations.values())
        )
        self.committed = {
            key: operation
            for key, operation in self.operations.items()
            if operation["outcome"] and operation["outcome"]["outcome"] == "committed"
        }
        self.start_times, self.latest = {None: INFINITY}, {None: INFINITY}
        for key, operation in self.committed.items():
            self.start_times[key], self.latest[key] = operation["start"], operation["end"]
        self.earliest = dict(self.start_times)  # With `latest`, the bounds of each commit instant.
        self.creators, self.removers = {}, {}
        self.parts_by_name = collections.defaultdict(list)
        self.parts_by_second = collections.defaultdict(list)
        self.successors, self.order = collections.defaultdict(set), []

    def report_violation(self, promise, text, *details):
        self.violations.append((promise, text, 0, [repr(detail)[:1500] for detail in details]))

    def describe_operation(self, key):
        if key is None:
            return None
        operation = self.operations[key]
        return key, operation["types"], self.earliest[key], self.latest[key], operation.get("tries")

    def get_possible_lifetime(self, part):
        return self.earliest[self.creators[part]], self.latest[self.removers.get(part)]

    def get_certain_lifetime(self, part):
        return self.latest[self.creators[part]], self.earliest[self.removers.get(part)]

    def index_parts(self):
        seen_versions = set()
        for key, operation in self.committed.items():
            for part in operation["added"]:
                if (part[0], part[2]) in seen_versions:
                    self.report_violation("TX8", "version was reused", part, operation)
                seen_versions.add((part[0], part[2]))
                self.creators[part] = key
                self.parts_by_name[part[:2]].append(part)
            for part in operation["removed"]:
                if self.removers.setdefault(part, key) != key:
                    details = part, operation, self.operations[self.removers[part]]
                    self.report_violation("B2", "two operations removed one version", *details)

    def index_lifetimes(self):
        """Finds the parts that may be bound in each second."""
        observations = self.record["observations"]
        namespaces = {observation["namespace"] for observation in observations}
        last_time = max((observation["end"] for observation in observations), default=0)
        for part in self.creators:
            if part[0] in namespaces:
                start, end = self.get_possible_lifetime(part)
                for second in range(int(start), int(min(end, last_time)) + 1):
                    self.parts_by_second[part[0], second].append(part)

    def add_dependencies(self):
        for part, remover in self.removers.items():
            if part in self.creators:
                self.successors[self.creators[part]].add(remover)
            elif self.is_complete:
                self.report_violation("OUT1", "removed a version that no commit bound", part)
        for key, operation in self.committed.items():
            for part in operation.get("required", []):
                self.successors[self.creators.get(part, key)].add(key)
                self.successors[key].add(self.removers.get(part, key))

    def find_author(self, operation_id, added, removed):
        """The gateway does not return its operation ids, so its writes are found by their parts."""
        if operation_id in self.operations:
            return operation_id
        if added:
            return self.creators.get(min(added))
        return self.removers.get(min(removed, default=None))

    def get_effects(self, key, namespace):
        return [
            {part for part in self.committed[key][field] if part[0] == namespace}
            for field in ("added", "removed")
        ]

    def check_feed(self, feed):
        namespace, delivered, last_writers = feed["namespace"], set(), {}
        for operation_id, *changes, delivery_time in feed["entries"]:
            added, removed = ({(namespace, *part) for part in parts} for parts in changes)
            key = self.find_author(operation_id, added, removed)
            self.counts["feed entries"] += 1
            if key not in self.committed:
                if self.is_complete or (key in self.operations and self.operations[key]["outcome"]):
                    details = namespace, operation_id, added, removed, self.operations.get(key)
                    self.report_violation("OUT1", "feed has an uncommitted operation", *details)
                continue
            expected = self.get_effects(key, namespace)
            is_partial = expected != [added, removed] and (self.is_complete or any(expected))
            if is_partial or key in delivered:
                details = self.describe_operation(key), expected[0] ^ added, expected[1] ^ removed
                self.report_violation("FEED2", "entry is repeated or partial", namespace, *details)
            delivered.add(key)
            self.latest[key] = min(self.latest[key], delivery_time)
            for _, name, _ in added | removed:
                self.successors[last_writers.get(name, key)].add(key)
                last_writers[name] = key
        for key in self.committed.keys() - delivered if feed["is_complete"] else []:
            if self.start_times[key] > feed["listed"] and any(self.get_effects(key, namespace)):
                details = namespace, self.describe_operation(key)
                self.report_violation("FEED2", "entry was skipped", *details)

    def sort_operations(self):
        predecessor_counts = collections.Counter(
            other for key, others in self.successors.items() for other in others - {key}
        )
        self.order = [key for key in self.committed if not predecessor_counts[key]]
        for key in self.order:
            for other in self.successors[key] - {key}:
                predecessor_counts[other] -= 1
                if not predecessor_counts[other]:
                    self.order.append(other)
        if len(self.order) != len(self.committed):
            keys = [key for key in self.committed if predecessor_counts[key]][:4]
            self.report_violation("TX1", "dependency cycle", *map(self.describe_operation, keys))

    def propagate_bounds(self):
        for key in self.order:
            for other in self.successors[key]:
                self.earliest[other] = max(self.earliest[other], self.earliest[key])
        for key in reversed(self.order):
            self.latest[key] = min(self.latest[other] for other in self.successors[key] | {key})

    def get_candidates(self, observation):
        """Returns the parts that the observation shows if they are bound."""
        namespace, scope = observation["namespace"], observation["scope"]
        if isinstance(scope, list):
            return {part for name in scope for part in self.parts_by_name[namespace, name]}
        return {
            part
            for second in range(int(observation["start"]), int(observation["end"]) + 1)
            for part in self.parts_by_second[namespace, second]
            if part[1].startswith(scope)
        }

    def identify_snapshot_parts(self, observation, candidates):
        """A snapshot has manifest ids, not versions. Removes ambiguous names from `candidates`."""
        present = set()
        for name, manifest_id in observation["versions"].items():
            parts = self.parts_by_name[observation["namespace"], name]
            matches = [
                part
                for part in parts
                if part in candidates
                and self.record["manifest_ids"].get(part, manifest_id) == manifest_id
            ]
            if not matches and self.is_complete:
                raise UnexplainedObservationError("a part was not bound during the call", name)
            if len(matches) == 1:
                present.update(matches)
            else:
                candidates.difference_update(parts)
        return present

    def find_instant(self, observation, present, absent, lower_bounds):
        """Returns the bounds of the instant, and the operations that precede and follow it."""
        start, end = observation["start"], observation["end"]
        applied = {self.creators[part] for part in present}
        if observation["preceding_id"] in self.committed:
            applied.add(observation["preceding_id"])
        unapplied = {self.removers.get(part) for part in present}
        while True:
            last_applied = max(applied, key=lower_bounds.get, default=None)
            first_unapplied = min(unapplied, key=self.latest.get, default=None)
            start = max(start, lower_bounds[last_applied] if applied else 0)
            end = min(end, self.latest[first_unapplied])
            for key in applied & unapplied:
                parts = (self.committed[key]["added"] + self.committed[key]["removed"])[:12]
                details = self.describe_operation(key), {part: part in present for part in parts}
                raise UnexplainedObservationError("partial transaction", *details)
            if start > end:
                details = map(self.describe_operation, (last_applied, first_unapplied))
                raise UnexplainedObservationError("no instant explains it", *details)
            undecided = []
            for part in absent:
                creator, remover = self.creators[part], self.removers.get(part)
                is_removed_later = remover in unapplied or lower_bounds[remover] > end
                if creator in applied or self.latest[creator] < start:
                    if remover is None and self.is_complete:
                        details = part, self.describe_operation(creator)
                        raise UnexplainedObservationError("a bound part is missing", *details)
                    applied.update([remover] if remover else [])
                elif is_removed_later and (remover or self.is_complete):
                    unapplied.add(creator)
                else:
                    undecided.append(part)
            if len(undecided) == len(absent):
                return start, end, applied, unapplied - {None}
            absent = undecided

    def check_observation(self, observation):
        candidates = self.get_candidates(observation)
        if observation["kind"] == "snapshot":
            present = self.identify_snapshot_parts(observation, candidates)
        else:
            present = {
                (observation["namespace"], *item) for item in observation["versions"].items()
            }
        if unknown := sorted(present.difference(self.creators)):
            if self.is_complete:
                raise UnexplainedObservationError("version of no committed operation", unknown[:3])
            return
        # The time of a transaction in a restore precedes its commit instant (S261).
        is_restore = observation["kind"] == "restore_at"
        lower_bounds = self.start_times if is_restore else self.earliest
        start, end, applied, unapplied = self.find_instant(
            observation, present, candidates - present, lower_bounds
        )
        if not is_restore:
            for key in applied:
                self.latest[key] = min(self.latest[key], end)
            for key in unapplied:
                self.earliest[key] = max(self.earliest[key], start)

    def check_observations(self, observations):
        """Returns the observations that have an instant."""
        explained = []
        for observation in observations:
            try:
                self.check_observation(observation)
                explained.append(observation)
            except UnexplainedObservationError as error:
                kind, (text, *details) = observation["kind"], error.args
                details.insert(0, observation | {"versions": "omitted"})
                self.report_violation(PROMISE_BY_KIND.get(kind, "RD1"), f"{kind}: {text}", *details)
        self.propagate_bounds()
        return explained

    def check_bounds(self):
        for key in [key for key in self.committed if self.earliest[key] > self.latest[key]][:3]:
            text = "no commit instant explains the order of observations"
            self.report_violation("B5", text, self.describe_operation(key))

    def check_single_owners(self):
        for parts in self.parts_by_name.values():
            lifetimes = sorted((*self.get_certain_lifetime(part), part) for part in parts)
            lifetimes = [lifetime for lifetime in lifetimes if lifetime[0] < lifetime[1]]
            for first, second in itertools.pairwise(lifetimes):
                if second[0] < first[1]:
                    self.report_violation("B2", "two owners of one name", first, second)

    def check_refusal(self, operation):
        """The reason of a refusal must have been true at some instant of the operation."""
        (namespace, name, version), reason = operation["refusal"], operation["outcome"]["reason"]
        self.counts["refusals of contenders"] += 1
        possible_versions, is_always_bound = set(), False
        for part in self.parts_by_name[namespace, name]:
            start, end = self.get_possible_lifetime(part)
            if start <= operation["end"] and end >= operation["start"]:
                possible_versions.add(part[2])
                start, end = self.get_certain_lifetime(part)
                is_always_bound |= start < operation["start"] and end > operation["end"]
        is_justified = {
            "already_exists": possible_versions,
            "not_found": not is_always_bound,
            "version_mismatch": possible_versions - {version},
        }.get(reason)
        if not is_justified:
            self.report_violation("TX2", f"unjustified {reason}", operation)

    def run_checks(self):
        self.index_parts()
        self.add_dependencies()
        for feed in self.record["feeds"]:
            self.check_feed(feed)
        self.sort_operations()
        self.index_lifetimes()
        self.propagate_bounds()
        # Observations narrow the bounds, so the second pass can refute what the first accepted.
        observations = self.record["observations"]
        self.check_observations(self.check_observations(observations))
        self.counts.update(f"observed {observation['kind']}" for observation in observations)
        self.check_bounds()
        if not self.is_complete:
            self.counts["incomplete record"] = 1
            return
        self.check_single_owners()
        for operation in self.operations.values():
            if "refusal" in operation:
                self.check_refusal(operation)


def check_record(record):
    """Returns the violations, and the number of checks of each kind."""
    checker = RecordChecker(record)
    checker.run_checks()
    return checker.violations, checker.counts


if __name__ == "__main__":
    violations, counts = check_record(pickle.loads(Path(sys.argv[1]).read_bytes()))
    print(dict(counts), *violations[:20], sep="\n")
    sys.exit(1 if violations else 0)
