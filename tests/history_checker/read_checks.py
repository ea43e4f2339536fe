"""Compares listings, resolves, reads and the feed with the model of a single writer."""

import random

from api_client import (
    get_path,
    get_size,
)
from modeled_writer import ModeledWriter


class ReadChecks(ModeledWriter):
    async def check_listing(self, namespace=None, is_required=False):
        recorder, namespace = self.recorder, namespace or random.choice(self.namespaces)
        if result := await recorder.list_parts(
            namespace,
            self.prefix,
            limit=random.choice([4, 1000]) if len(self.state) < 100 else 1000,
            is_required=is_required,
        ):
            self.compare_versions(
                "RD1", "listing", result[1], self.get_parts(namespace), namespace, result[0]
            )
            self.views = self.views[-6:] + [
                (
                    namespace,
                    result[0].json["revision"],
                    result[0].start + recorder.options.retention,
                    self.state,
                    self.prefix,
                )
            ]

    async def check_delimiter(self):
        namespace, found, start_after = random.choice(self.namespaces), [], None
        while True:
            reply = await self.recorder.send_request(
                "GET",
                get_path(namespace, "parts"),
                prefix=self.prefix or None,
                delimiter="/",
                limit=2,
                start_after=start_after,
            )
            if reply.status != 200:
                return
            found += reply.json.get("common_prefixes", [])
            if not reply.json["truncated"] or len(found) > 9 or not found:
                break
            start_after = found[-1]
        self.recorder.counts["compared delimiter"] += 1
        if found != sorted(
            {name[: name.index("/", len(self.prefix)) + 1] for name in self.get_parts(namespace)}
        ):
            self.recorder.report_violation(
                "RD5",
                "common prefixes differ from the model",
                namespace,
                found,
                list(self.get_parts(namespace)),
                reply,
            )

    async def check_reads(self):
        recorder = self.recorder
        if self.state:
            key, part = random.choice(list(self.state.items()))
            await recorder.verify_bytes(*key, part, float("inf"), "B4", random.random() < 0.5)
        if self.checkpoints:
            record, old_state, _ = random.choice(self.checkpoints)
            for namespace, name, _ in record["removed"][:2]:
                await recorder.verify_bytes(
                    namespace,
                    name,
                    old_state[namespace, name],
                    record["start"] + recorder.options.retention,
                    "RD3",
                )
            namespace = random.choice(self.namespaces)
            names = (list(self.get_parts(namespace, state=old_state | self.state)) or ["absent"])[
                :60
            ]
            reply = await recorder.send_request(
                "POST",
                get_path(namespace, "resolves"),
                {"parts": [{"name": name} for name in names]},
            )
            if reply.status == 200:
                found = {entry["name"]: entry for entry in reply.json["parts"] if entry}
                expected = {
                    name: self.state[namespace, name]
                    for name in names
                    if (namespace, name) in self.state
                }
                if self.compare_versions("RD6", "batch resolve", found, expected, namespace, reply):
                    for name, part in expected.items():
                        if (
                            found[name].get("attributes", {}),
                            {file["path"]: file["size"] for file in found[name]["files"]},
                        ) != (
                            part.attributes,
                            {path: get_size(pieces) for path, pieces in part.files.items()},
                        ):
                            recorder.report_violation(
                                "TX7", "files or attributes differ", found[name], part
                            )

    async def check_grouped_pages(self, namespace, revision, prefix, names):
        """Lists a revision with a random prefix, delimiter, start_after and limit."""
        recorder, sample = self.recorder, random.choice(list(names) or [prefix + "a/"])
        prefix, delimiter = (
            sample[: len(prefix) + random.choice([0, 0, 1, 2])],
            random.choice(["/", "/", "1", "/1", "2", "\u00e9"]),
        )
        start_after = random.choice(["", "", sample, sample[: random.randint(0, len(sample))]])
        groups = {
            name[: name.index(delimiter, len(prefix)) + len(delimiter)]
            if delimiter in name[len(prefix) :]
            else name
            for name in names
            if name.startswith(prefix)
        }
        limit = random.choice([1, 2, 3, 7]) + len(groups) // 8
        query, found = (
            {
                "prefix": prefix or None,
                "delimiter": delimiter,
                "start_after": start_after or None,
                "revision": revision,
            },
            [],
        )
        while True:
            reply = await recorder.send_request(
                "GET", get_path(namespace, "parts"), limit=limit, **query
            )
            if reply.status != 200:
                return
            found += sorted(
                [entry["name"] for entry in reply.json["parts"]]
                + reply.json.get("common_prefixes", [])
            )
            if not reply.json["truncated"] or len(found) > len(groups):
                break
            query = {"page_token": reply.json["next_page_token"]}
        recorder.counts["compared grouped pages"] += 1
        if found != sorted(name for name in groups if name > start_after):
            recorder.report_violation(
                "RD5",
                "grouped pages differ from the model",
                namespace,
                (revision, prefix, delimiter, start_after, limit),
                found,
                sorted(groups),
            )

    async def check_feed_catch_up(self):
        """Reads the feed from an earlier listing, with a timeout of 0 where that proves the end."""
        if not self.views:
            return
        recorder, (namespace, revision, valid_until, state, _) = (
            self.recorder,
            random.choice(self.views),
        )
        if namespace in recorder.hot_namespaces:
            return
        versions = {
            name: {"version": part.version}
            for name, part in self.get_parts(namespace, state=state).items()
        }
        for _ in range(200):
            reply = await recorder.send_request(
                "GET", get_path(namespace, "changes"), after=revision, timeout_ms=0
            )
            listing_time = valid_until - recorder.options.retention
            may_expire = recorder.was_transferred_since(namespace, listing_time)
            if reply.status == 410 and reply.end < valid_until and not may_expire:
                recorder.report_violation(
                    "FEED5", "feed expired early", namespace, valid_until, reply
                )
            if reply.status != 200:
                return
            for change in reply.json["changes"]:
                for entry in change["removed"]:
                    versions.pop(entry["name"], None)
                versions |= {
                    entry["name"]: entry
                    for entry in change["added"]
                    if entry["name"].startswith(self.prefix)
                }
            revision = reply.json["revision"]
            if not reply.json["changes"]:
                self.compare_versions(
                    "FEED3", "feed catch-up", versions, self.get_parts(namespace), namespace, reply
                )
                return

    async def check_log(self):
        """The log must have each recent change with its principal, and no refused operation."""
        recorder, namespace = self.recorder, random.choice(self.namespaces)
        if namespace in recorder.hot_namespaces or not recorder.should_use_new_call(1):
            return
        principals, revision = {}, None
        while True:
            reply = await recorder.send_request("GET", get_path(namespace, "log"), after=revision)
            if reply.status != 200:
                return
            if not (changes := reply.json["changes"]):
                break
            principals |= {change["operation_id"]: change.get("principal") for change in changes}
            revision = reply.json["revision"]
        recorder.counts["compared logs"] += 1
        for operation_id in principals:
            outcome = recorder.operations.get(operation_id, {}).get("outcome")
            if outcome and outcome["outcome"] == "refused":
                recorder.report_violation("OUT1", "log has a refused operation", operation_id)
        for record, _, _ in self.checkpoints:
            is_retained = record["start"] > reply.end - recorder.options.retention + 2
            has_change = namespace in {part[0] for part in record["added"] + record["removed"]}
            is_expected = is_retained and has_change and "principal" in record
            if is_expected and principals.get(record["id"]) != record["principal"]:
                details = namespace, record["id"], record["types"], record["id"] in principals
                recorder.report_violation("AUD2", "log lacks a change or its principal", *details)
