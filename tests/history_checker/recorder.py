"""The state that all clients share: the record, the violations and the checked reads."""

import asyncio
import collections
import itertools
import random
import re
import time

from api_client import (
    Client,
    get_content,
    get_path,
)
from planted_faults import plant_fault

MAX_CORRECTED_CLOCK_ERROR_S = 2  # A node corrects its clock by the store's Date header (S83).
COLUMN_PREFIX = "columns/"


def get_versions(entries):
    return {name: item["version"] for name, item in entries.items()}


def generate_columns(seed):
    """Returns enough files for the compact form of a manifest. Some have equal contents."""
    return {
        f"{COLUMN_PREFIX}{index * 7}{random.choice(['.bin', '.mrk', '/é'])}": (
            (f"{seed}/{random.randrange(40)}", random.choice([1, 1, 50, 128, 700, 5000])),
        )
        for index in range(random.randint(15, 58))
    }


class UnsettledError(Exception):
    """Ends a client whose model is no longer known."""


class Recorder:
    def __init__(self, options, cluster):
        self.options, self.cluster, self.client = options, cluster, Client(self.observe_reply)
        self.operations, self.observations, self.feeds, self.violations = {}, [], [], []
        self.parts, self.counts, self.serial = {}, collections.Counter(), itertools.count(1)
        self.errors = collections.defaultdict(list)
        self.hot_namespaces = [f"hot{index}" for index in range(options.hot)]
        self.start_time = time.time()
        self.end_time = self.start_time + options.duration
        self.settle_time = self.end_time + 75
        self.is_plant_pending, self.final_states = bool(options.plant), []
        self.background, self.manifest_ids, self.uncertain_prefixes = [], {}, set()
        self.read_namespaces, self.subscribers = list(self.hot_namespaces), []
        self.listed_attributes = set()
        self.transfer_end_times = collections.defaultdict(float)  # By namespace.
        self.pool_id, self.are_writers_done = None, False

    def get_record(self):
        return {
            "operations": self.operations,
            "observations": self.observations,
            "feeds": self.feeds,
            "manifest_ids": self.manifest_ids,
            "uncertain_prefixes": self.uncertain_prefixes,
            "ended_early": self.counts["clients that ended early"],
        }

    def start_operation(self, operation_id, types):
        """Returns the record, which the caller completes with the outcome and its effects."""
        record = {"id": operation_id, "start": time.time(), "end": float("inf"), "outcome": None}
        record |= {"types": sorted(types), "added": [], "removed": [], "tries": []}
        self.operations[operation_id] = record
        return record

    async def run_client(self, coroutine):
        try:
            await coroutine
        except UnsettledError:
            self.counts["clients that ended early"] += 1

    def start_check(self, coroutine):
        """Runs a check beside its client."""
        task = asyncio.create_task(self.run_client(coroutine))
        self.background.append(task)

    async def sleep_within_run(self, delay_s, overrun_s=0):
        """Sleeps until at most `overrun_s` after the end, which a planted fault may advance."""
        deadline = time.time() + delay_s
        while (remaining_s := min(deadline, self.end_time + overrun_s) - time.time()) > 0:
            await asyncio.sleep(min(remaining_s, 1))

    async def send_request(self, *arguments, **keywords):
        return await self.client.send_request(self.select_node(), *arguments, **keywords)

    def should_use_new_call(self, probability):
        """Older nodes reject the calls and parameters that this release has added."""
        return not self.cluster.older_indexes and random.random() < probability

    def should_align_id(self):
        return self.should_use_new_call(self.options.aligned_fraction)

    def select_attribute_query(self):
        return {"include_attributes": "true"} if self.should_use_new_call(0.3) else {}

    def record_attributes(self, namespace, entries):
        """The writer's model may not have these versions yet, so they are compared at the end."""
        for entry in entries:
            attributes = tuple(sorted(entry.get("attributes", {}).items()))
            self.listed_attributes.add(((namespace, entry["name"], entry["version"]), attributes))

    def get_restore_bounds(self, instant, reply, is_unsplit=False):
        """Returns the period in which the state that `reply` has for `instant` was current."""
        if "state_time_ms" not in reply.json:  # From an earlier release.
            earliest, latest = instant - 1, instant
        else:
            latest = reply.json["state_time_ms"] / 1000
            earliest = instant - 1 if is_unsplit else latest
            if latest > instant:
                self.report_violation("VIEW4", "the state is later than its time", instant, reply)
        if not self.options.has_clock_errors:
            return earliest - 0.002, max(earliest, latest) + 0.002
        max_lead_s = max(0, *self.options.clock_offsets)  # The faster clock gives the time (S261).
        return (
            earliest - MAX_CORRECTED_CLOCK_ERROR_S - max_lead_s,
            max(earliest, latest) + MAX_CORRECTED_CLOCK_ERROR_S,
        )

    def was_transferred_since(self, namespace, start_time):
        """A rename or an exchange of a table may end its feed."""
        return self.transfer_end_times[namespace] > start_time

    def is_running(self):
        return time.time() < self.end_time

    def report_violation(self, promise, text, *details):
        self.violations.append(
            (promise, text, time.time(), [repr(detail)[:1500] for detail in details])
        )

    def check_client_error(self, text, code, message, start_time, end_time):
        permitted_errors = self.cluster.permitted_errors
        if not permitted_errors.is_client_error_permitted(code, message, start_time, end_time):
            self.report_violation("error", text, message, start_time, end_time)

    def observe_reply(self, method, target, reply):
        self.counts[f"status {reply.status}"] += 1
        if self.is_plant_pending and time.time() > self.start_time + 1:
            self.is_plant_pending = not plant_fault(
                self.options.plant, method, target, reply, self.operations
            )
            if not self.is_plant_pending:
                self.end_time = min(self.end_time, time.time() + 1)
        if reply.status in (400, 409, 410, 413, 422) or reply.status >= 500:
            code = (
                reply.json.get("error")
                or reply.json.get("reason")
                or reply.body[:90].decode(errors="replace")
            )
            text = re.sub(r'"[^"]*"|[0-9a-f-]{8,}|\d+', "_", reply.json.get("message", ""))[:170]
            self.errors[f"{reply.status} {code} {text}"].append(
                (round(reply.end, 2), method, target[:150])
            )
            if reply.status == 400 and "another home" in text:  # Its sender checks this answer.
                return
            if self.cluster.permitted_errors.is_reply_permitted(target, reply):
                return
            if code in (
                "corrupt",
                "unsupported_format",
                "misconfigured",
                "store_error",
            ) or reply.status in (400, 500):
                self.report_violation("error", f"{reply.status} {code}", method, target, reply)

    def select_node(self, preferred=None):
        return (
            preferred
            if preferred is not None and random.random() < 0.85
            else random.randrange(self.options.nodes)
        )

    async def wait_between_calls(self, delay_s):
        """Alternates busy and quiet periods, so that namespaces are split and joined."""
        period_s = self.options.period
        if period_s and (time.time() - self.start_time) % period_s > period_s * 0.55:
            delay_s = min(
                delay_s * 40,
                self.options.quiet_delay,
                period_s - (time.time() - self.start_time) % period_s + delay_s,
            )
        await asyncio.sleep(random.uniform(0, 2 * delay_s))

    async def send_until_answered(self, method, path, body=b"", headers=None, **query):
        """Returns the first reply below 500. Its `has_ambiguous_try` is true after a failed try."""
        try_index = 0
        while True:
            reply = await self.client.send_request(
                self.select_node(),
                method,
                path,
                body,
                headers,
                random.choice([2, 5]) if try_index < 5 else 20,
                **query,
            )
            reply.has_ambiguous_try = try_index > 0
            if 0 < reply.status < 500:
                return reply
            if time.time() > self.settle_time:
                self.report_violation("REC1", "no answer after the faults", method, path, reply)
                raise UnsettledError
            try_index += 1
            await asyncio.sleep(0.1)

    def generate_files(self):
        draw = random.random()
        if (
            draw < self.options.large_fraction
        ):  # Few seeds, so that duplicates of condemned blobs are frequent.
            seed = random.randrange(self.options.large_seeds)
            return {"data": ((seed, self.options.large_bytes + seed),), "meta": ((seed, 300),)}
        seed = 1000 + next(self.serial)
        wide_files = generate_columns(seed) if draw > 1 - self.options.wide_fraction else {}
        return wide_files | {
            path: ((f"{seed}{path}", random.choice([1, 50, 700, 700, 9000])),)
            for path in ["data", "meta"][: random.randint(1, 2)]
        }

    async def list_parts(
        self,
        namespace,
        prefix=None,
        revision=None,
        limit=1000,
        node=None,
        valid_until=0,
        is_required=False,
    ):
        """Returns (first reply, {name: entry}), or None after an error."""
        parts, token, first, last_name = {}, None, None, ""
        while True:
            query = (
                {"page_token": token, "limit": limit}
                if token
                else {"prefix": prefix or None, "revision": revision, "limit": limit}
            )
            query |= self.select_attribute_query()
            if is_required:
                reply = await self.send_until_answered("GET", get_path(namespace, "parts"), **query)
            else:
                reply = await self.client.send_request(
                    self.select_node(node), "GET", get_path(namespace, "parts"), **query
                )
            if reply.status == 410:
                if reply.end < (
                    valid_until if revision else (first or reply).start + self.options.retention
                ):
                    self.report_violation(
                        "RD4" if not revision or valid_until < reply.end + 1000 else "VIEW1",
                        "listing expired early",
                        namespace,
                        revision,
                        first,
                        reply,
                    )
                if is_required and not revision:
                    parts, token, first, last_name = {}, None, None, ""
                    continue
            if reply.status != 200:
                return None
            first = first or reply
            if "include_attributes" in query:
                self.record_attributes(namespace, reply.json["parts"])
            for entry in reply.json["parts"]:
                if entry["name"] <= last_name or not entry["name"].startswith(prefix or ""):
                    self.report_violation(
                        "RD4", "listing is out of order", namespace, last_name, entry
                    )
                parts[last_name := entry["name"]] = entry
            if not (token := reply.json.get("next_page_token")):
                self.counts["listings"] += 1
                return first, parts

    def record_observation(
        self, kind, namespace, scope, versions, start, end, detail=None, preceding_id=None
    ):
        """`scope` is a prefix or a list of names. `versions` has those of the present names.

        The observed state must include the operation `preceding_id`.
        """
        self.observations.append(
            {
                "kind": kind,
                "namespace": namespace,
                "scope": scope,
                "versions": versions,
                "start": start,
                "end": end,
                "detail": detail,
                "preceding_id": preceding_id,
            }
        )

    async def check_resolves_at_revision(
        self, namespace, revision, versions, other_names, valid_until
    ):
        """`versions` are those of a listing of `revision`, whose prefix covers `other_names`."""
        names = list(
            dict.fromkeys([*other_names, *random.sample(list(versions), min(len(versions), 20))])
        )
        if not names or not self.should_use_new_call(1):
            return
        body = {"parts": [{"name": name} for name in names]}
        reply = await self.send_request(
            "POST", get_path(namespace, "resolves"), body, revision=revision
        )
        if reply.status == 200:
            self.counts["compared resolves at a revision"] += 1
            for name, entry in zip(names, reply.json["parts"], strict=True):
                if (entry and entry["version"]) != versions.get(name):
                    details = namespace, revision, name, versions.get(name), entry, reply
                    self.report_violation(
                        "RD4", "resolve at a revision differs from its listing", *details
                    )
        elif 0 < reply.status < 500 and (reply.status != 410 or reply.end < valid_until):
            self.report_violation(
                "RD4",
                f"resolve at a revision got {reply.status}",
                namespace,
                revision,
                valid_until,
                reply,
            )
        name = random.choice(names)
        if part := self.parts.get((namespace, name, versions.get(name))):
            await self.verify_bytes(namespace, name, part, valid_until, "RD4", revision=revision)

    async def verify_bytes(
        self, namespace, name, part, valid_until, promise, is_current=False, revision=None
    ):
        path = random.choice(list(part.files))
        expected, node = get_content(part.files[path]), self.select_node()
        offset, length = random.randrange(len(expected)), random.choice([1, 100, 70000, 1 << 30])
        version, draw = None if is_current or revision else part.version, random.random()
        if draw < 0.3:
            reply = await self.client.send_request(
                node,
                "POST",
                get_path(namespace, "reads"),
                {
                    "parts": [
                        {
                            "name": name,
                            "version": version,
                            "ranges": [
                                {"path": path, "offset": offset, "length": length},
                                {"path": path},
                            ],
                        }
                    ]
                },
                revision=revision,
            )
            actual, expected = (
                reply.body.partition(b"\n")[2],
                expected[offset : offset + length] + expected,
            )
        else:
            headers = {"Range": f"bytes={offset}-{offset + length - 1}"} if draw < 0.6 else {}
            reply = await self.client.send_request(
                node,
                "GET",
                get_path(namespace, "parts", name, "files", path),
                headers=headers,
                version=version,
                revision=revision,
            )
            actual, expected = (
                reply.body,
                expected[offset : offset + length] if headers else expected,
            )
        if reply.status in (200, 206):
            self.counts[f"verified reads {promise}"] += 1
            if (
                actual != expected
                or reply.headers.get("etag", f'"{part.version}"') != f'"{part.version}"'
            ):
                self.report_violation(
                    "RD2",
                    "wrong bytes or version",
                    namespace,
                    name,
                    part.version,
                    reply.headers,
                    reply,
                )
        elif reply.status in (404, 410) and reply.end < valid_until:
            self.report_violation(
                promise,
                f"read got {reply.status}",
                namespace,
                name,
                part.version,
                valid_until,
                reply,
            )
