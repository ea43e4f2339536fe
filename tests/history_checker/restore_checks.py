"""Compares views, snapshots, restores and undone drops with the model of a single writer."""

import itertools
import random
import time

from api_client import (
    get_path,
    get_size,
)
from operation_ids import generate_plain_id
from operations import commit_mutations
from read_checks import ReadChecks
from recorder import UnsettledError, get_versions


class RestoreChecks(ReadChecks):
    async def open_view(self):
        namespace, lease_s = random.choice(self.namespaces), random.choice([3, 25, 60])
        reply = await self.recorder.send_request(
            "POST", get_path(namespace, "views"), lease_ms=lease_s * 1000
        )
        if reply.status == 200:
            self.recorder.counts["views"] += 1
            self.recorder.start_check(
                self.hold_view(namespace, reply, lease_s, self.state, self.prefix)
            )

    async def hold_view(self, namespace, opening, lease_s, state, prefix):
        recorder, valid_until, revision = (
            self.recorder,
            opening.start + lease_s,
            opening.json["revision"],
        )
        path = get_path(namespace, "views", opening.json["view_id"])
        for _ in range(random.randint(1, 8)):
            await recorder.sleep_within_run(random.uniform(0, lease_s * 0.6), overrun_s=2)
            await self.check_revision(namespace, revision, valid_until, state, prefix, "VIEW1")
            if random.random() < 0.2:
                await self.check_view_listing(
                    namespace, "views", "view_id", opening.json["view_id"], valid_until
                )
            reply = await recorder.send_request("POST", path)
            if reply.status == 200:
                valid_until = reply.start + lease_s
            elif reply.status == 410:
                if reply.end < valid_until:
                    recorder.report_violation(
                        "VIEW1", "renewal expired early", opening, valid_until, reply
                    )
                return
        reply = await recorder.send_request("DELETE", path)
        if reply.status == 200:
            if not reply.json["was_open"] and reply.end < valid_until:
                recorder.counts["release with was_open false within the lease"] += 1
            if (reply := await recorder.send_request("POST", path)).status == 200:
                recorder.report_violation("VIEW2", "renewal after a release", opening, reply)

    async def check_view_listing(self, namespace, kind, field, expected_id, valid_until):
        reply = await self.recorder.send_request("GET", get_path(namespace, "views"))
        if reply.status == 200 and reply.end < valid_until:
            self.recorder.counts[f"compared listed {kind}"] += 1
            if expected_id not in [entry[field] for entry in reply.json[kind]]:
                self.recorder.report_violation(
                    "VIEW3", f"listing of {kind} lacks an entry", namespace, expected_id, reply
                )

    async def check_revision(self, namespace, revision, valid_until, state, prefix, promise):
        recorder, expected = self.recorder, self.get_parts(namespace, state=state)
        if result := await recorder.list_parts(
            namespace,
            prefix,
            revision,
            random.choice([5, 1000]) if len(expected) < 100 else 1000,
            valid_until=valid_until,
        ):
            self.compare_versions(
                promise, f"revision {promise}", result[1], expected, namespace, revision, result[0]
            )
        versions = {name: part.version for name, part in expected.items()}
        later_names = list(self.get_parts(namespace))[-20:]
        await recorder.check_resolves_at_revision(
            namespace, revision, versions, later_names, valid_until
        )
        await self.check_grouped_pages(namespace, revision, prefix, expected)
        for name in random.sample(list(expected), min(2, len(expected))):
            await recorder.verify_bytes(namespace, name, expected[name], valid_until, promise)
        if random.random() < 0.15:
            await self.restore_copy(
                namespace, {"revision": revision}, prefix, expected, valid_until, promise == "VIEW1"
            )

    async def send_restore(self, namespace, request):
        has_ambiguous_try, headers = False, {"Idempotency-Key": generate_plain_id()}
        while True:
            reply = await self.recorder.send_until_answered(
                "POST", get_path(namespace, "restores"), request, headers
            )
            has_ambiguous_try |= reply.has_ambiguous_try
            if reply.status != 200 or not reply.json["truncated"]:
                reply.has_ambiguous_try = has_ambiguous_try
                return reply
            request = {
                name: value for name, value in request.items() if name not in ("before", "time_ms")
            } | {"revision": reply.json["revision"], "start_after": reply.json["next_start_after"]}

    async def restore_copy(self, namespace, selector, prefix, expected, valid_until, is_view=True):
        """`is_view` is true if a view or a drop retains the state.

        Only a view or the drop of all parts also retains its properties (S145).
        """
        recorder, target = (
            self.recorder,
            f"{random.choice('az')}restore{next(self.recorder.serial)}",
        )
        reply = await self.send_restore(
            namespace,
            selector | {"to_namespace": target, "prefix": prefix or None},
        )
        recorder.counts[f"restore {next(iter(selector))} {reply.status}"] += 1
        if reply.status == 200:
            try:
                await self.verify_copies("VIEW4", target, expected)
            except UnsettledError:
                recorder.violations[-1][3].append(repr((namespace, selector, prefix, reply)))
        elif (
            (not is_view or (prefix and "before" in selector))
            and b"no view retains" in reply.body
            and recorder.was_transferred_since(namespace, 0)
        ):
            recorder.counts["restores without the earlier properties"] += 1
        elif reply.end < valid_until:
            recorder.report_violation(
                "VIEW4",
                f"restore by {next(iter(selector))} got {reply.status}",
                namespace,
                selector,
                prefix,
                valid_until,
                reply,
            )
        await commit_mutations(recorder, [{"type": "drop", "namespace": target, "permanent": True}])

    async def restore_before_operation(self):
        if self.checkpoints:
            record, state, mutations = random.choice(self.checkpoints)
            if (
                record["home"] in self.namespaces
                and record["added"] + record["removed"]
                and "drop" not in record["types"]
            ):
                valid_until = (
                    record["start"] + self.recorder.options.retention
                    if record["home"] not in self.recorder.read_namespaces
                    and self.recorder.options.are_private_namespaces_unsplit
                    else 0
                )
                if valid_until == 0 and not await self.has_exact_state_before(record):
                    return
                await self.restore_copy(
                    record["home"],
                    {"before": record["id"]},
                    self.prefix,
                    self.get_parts(record["home"], state=state),
                    valid_until,
                    is_view=False,
                )

    async def has_exact_state_before(self, record):
        """A split table gives a logged cut instead, which this checks."""
        timeline = list(
            itertools.takewhile(lambda entry: entry[0] < record["start"], self.timeline)
        )
        reply = await self.recorder.send_request(
            "POST",
            get_path(record["home"], "restores"),
            {"before": record["id"], "dry_run": True, "prefix": self.prefix or None},
        )
        if reply.status == 200 and "state_time_ms" in reply.json and timeline:
            await self.compare_earlier_state(record["home"], reply, float("inf"), timeline)
        return reply.status == 200 and "state_time_ms" not in reply.json

    async def drop_and_undo(self):
        recorder, namespace = self.recorder, random.choice(self.namespaces)
        parts, is_bulk = self.get_parts(namespace), random.random() < recorder.options.bulk_fraction
        if parts and is_bulk:  # Either size makes the drop of one shard deferred.
            count, attributes = random.choice(
                [(40, {"pad": "x" * 15000})] * 3 + [(1100, {"a": "b"})]
            )
            source = min(parts, key=lambda name: sum(map(get_size, parts[name].files.values())))
            await self.commit_checked(
                [
                    {
                        "type": "clone",
                        "namespace": namespace,
                        "name": source,
                        "to_name": self.generate_name(),
                        "attributes": attributes,
                    }
                    for _ in range(count)
                ]
            )
        prefix = self.prefix + ("" if is_bulk else random.choice(["", "a/"]))
        expected = self.get_parts(namespace, prefix)
        while not (
            record := await self.commit_checked(
                [{"type": "drop", "namespace": namespace, "prefix": prefix or None}]
            )
        ):
            pass
        if not expected:
            return
        valid_until = record["start"] + recorder.options.undo_period
        if (is_bulk and self.prefix) or random.random() < 0.5:

            async def restore_later():
                await recorder.sleep_within_run(
                    min(random.uniform(0, recorder.options.undo_period * 0.8), 40), overrun_s=2
                )
                await self.check_view_listing(
                    namespace, "drops", "operation_id", record["id"], valid_until
                )
                await self.restore_copy(
                    namespace, {"before": record["id"]}, prefix, expected, valid_until
                )

            recorder.start_check(restore_later())
            return
        await self.undo_drop(record, namespace, prefix, expected, valid_until)

    async def undo_drop(self, record, namespace, prefix, expected, valid_until):
        recorder, start = self.recorder, time.time()
        recorder.uncertain_prefixes.add(self.index)
        reply = await self.send_restore(
            namespace,
            {
                "before": record["id"],
                "to_namespace": namespace,
                "prefix": prefix or None,
                "keep_existing": True,
            },
        )
        recorder.counts[f"undo {reply.status}"] += 1
        if reply.status != 200:
            if reply.end < valid_until:
                recorder.report_violation("VIEW3", f"undo got {reply.status}", record, reply)
            raise UnsettledError
        if reply.json["copied_part_count"] and reply.end < valid_until:
            recorder.report_violation("VIEW3", "undo copied bytes", record, reply)
        listed = await self.verify_copies("VIEW3", namespace, expected, prefix)
        for operation_id in {entry["operation_id"] for entry in listed.values()}:
            restore = recorder.operations[operation_id] = {
                "id": operation_id,
                "start": start,
                "end": reply.end,
                "types": ["undo"],
                "outcome": {"outcome": "committed"},
            }
            self.record_transition(
                restore,
                self.state
                | {
                    (namespace, name): expected[name]._replace(version=entry["version"])
                    for name, entry in listed.items()
                    if entry["operation_id"] == operation_id
                },
            )
        recorder.uncertain_prefixes.discard(self.index)

    async def restore_at_time(self):
        """The state at a time must have been current at its reported time."""
        recorder, namespace = self.recorder, random.choice(self.namespaces)
        if len(self.timeline) < 3:
            return
        instant = random.uniform(
            max(self.timeline[0][1] + 1.1, time.time() - recorder.options.retention), time.time()
        )
        if instant < self.timeline[0][1] + 1.1 or instant > time.time():
            return
        timeline = list(self.timeline)
        reply = await recorder.send_request(
            "POST",
            get_path(namespace, "restores"),
            {"time_ms": int(instant * 1000), "dry_run": True, "prefix": self.prefix or None},
        )
        recorder.counts[f"restore time_ms {reply.status}"] += 1
        if reply.status == 200:
            is_unsplit = (
                recorder.options.are_private_namespaces_unsplit
                and namespace not in recorder.read_namespaces
            )
            await self.compare_earlier_state(namespace, reply, instant, timeline, is_unsplit)

    async def compare_earlier_state(self, namespace, reply, instant, timeline, is_unsplit=False):
        """The revision of `reply` must have one of the states of `timeline`."""
        recorder = self.recorder
        earliest, latest = recorder.get_restore_bounds(instant, reply, is_unsplit)
        if timeline[0][0] == self.first_transition_time:
            timeline = [(0, 0, {}), *timeline]
        elif earliest < timeline[0][1]:  # The model may have forgotten that state.
            return
        result = await recorder.list_parts(namespace, self.prefix, reply.json["revision"])
        if not result:
            return
        actual = get_versions(result[1])
        ends = [end for _, end, _ in timeline[1:]] + [float("inf")]
        states = [
            state
            for (start, _, state), end in zip(timeline, ends, strict=True)
            if start <= latest and end >= earliest
        ]

        def is_equal(state):
            parts = self.get_parts(namespace, state=state)
            return actual == {name: part.version for name, part in parts.items()}

        names = (
            list(self.get_parts(namespace, state=states[0] | states[-1]))[-40:] if states else []
        )
        await recorder.check_resolves_at_revision(
            namespace, reply.json["revision"], actual, names, 0
        )
        recorder.counts["compared state at a time"] += 1
        if not any(map(is_equal, states)):
            recorder.report_violation(
                "VIEW4",
                "state at a time differs from the model",
                namespace,
                instant,
                reply,
                [
                    (round(start - latest, 3), round(end - latest, 3), round(next_end - latest, 3))
                    for (start, end, state), next_end in zip(timeline, ends, strict=True)
                    if is_equal(state)
                ][-3:],
            )

    async def take_snapshot(self):
        recorder, namespace, target = (
            self.recorder,
            random.choice(self.namespaces),
            f"{random.choice('az')}snapshot{next(self.recorder.serial)}",
        )
        if not self.get_parts(namespace) or (recorder.options.ballast and namespace == "hot0"):
            return
        record = await commit_mutations(
            recorder,
            [{"type": "snapshot", "namespace": namespace, "to_namespace": target}],
            self.node,
        )
        if record["outcome"]["outcome"] == "committed":
            await self.verify_copies("TX5", target, self.get_parts(namespace), self.prefix)
            _, listed = await recorder.list_parts(target, is_required=True)
            recorder.record_observation(
                "snapshot",
                namespace,
                "",
                {name: entry["manifest_id"] for name, entry in listed.items()},
                record["start"],
                record["end"],
                target,
            )
            await commit_mutations(
                recorder,
                [{"type": "drop", "namespace": target, "permanent": random.random() < 0.7}],
            )
        elif record["outcome"]["reason"] != "aborted":
            recorder.report_violation("TX5", "snapshot was refused", record)

    async def check_old_revision(self):
        if self.views:
            await self.check_revision(*random.choice(self.views), "RD4")
