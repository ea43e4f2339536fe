"""Drives one operation to its final outcome with retries, waits and aborts on random nodes."""

import asyncio
import functools
import json
import random
import time

from api_client import Reply, build_tar, get_content, get_path
from catalog_model import get_mutated_namespaces
from operation_ids import generate_aligned_id, generate_plain_id, get_first_name
from recorder import UnsettledError

OUTCOME_FIELDS = ("outcome", "parts", "reason", "mutation_index", "namespace")


class Transaction:
    """Sends tries through the endpoints and commands that accept its mutations."""

    def __init__(self, recorder, mutations):
        self.recorder, self.mutations = recorder, mutations
        self.client, self.options = recorder.client, recorder.options
        self.namespaces = sorted(
            {name for mutation in mutations for name in get_mutated_namespaces(mutation)}
        )
        self.id = None

    def get_headers(self):
        return {"Idempotency-Key": self.id}

    async def send_with_command(self):
        """The command embeds a node, which may lead namespaces and is sometimes killed."""
        start = time.time()
        exit_code, output, _ = await self.recorder.cluster.run_command(
            *("transaction", "-", "--operation-id", self.id, "--json", "--timeout", "5"),
            timeout_s=random.choice([0.15, 0.4, 20, 20]),
            input_text=json.dumps({"mutations": self.mutations}),
        )
        self.recorder.counts[f"command exit {exit_code}"] += 1
        return Reply("command", start, {0: 200, 3: 412}.get(exit_code, 0), {}, output.encode())

    async def send_part_request(self, node, timeout_s):
        (mutation,) = self.mutations
        condition = {"If-Match": f'"{mutation["if_version"]}"'} if "if_version" in mutation else {}
        return await self.client.send_request(
            node,
            "PUT" if mutation["type"] == "put" else "DELETE",
            get_path(mutation["namespace"], "parts", mutation["name"]),
            build_tar(mutation["files"]) if "files" in mutation else b"",
            self.get_headers() | condition,
            timeout_s,
            overwrite="true" if mutation.get("overwrite") else None,
        )

    async def stage_upload(self, node, namespace, files):
        """Returns the last reply, which has the `upload_id` if its status is 200."""
        send_request = functools.partial(self.client.send_request, node)
        if not self.recorder.should_use_new_call(0.2):
            return await send_request("POST", get_path(namespace, "uploads"), build_tar(files))
        if (reply := await send_request("POST", get_path(namespace, "open-uploads"))).status != 200:
            return reply
        upload_path = get_path(namespace, "uploads", reply.json["upload_id"])
        replaced_files = dict.fromkeys(files, ((0, 40000),)) if random.random() < 0.2 else {}
        for batch in (replaced_files, files):
            requests = [
                send_request("PUT", f"{upload_path}/files/{path}", get_content(pieces))
                for path, pieces in batch.items()
            ]
            replies = await asyncio.gather(*requests)
            for reply in replies:
                if reply.status != 200:
                    return reply
        put_numbers = [reply.json["put_number"] for reply in replies]
        return await send_request("POST", upload_path, {"put_numbers": put_numbers})

    async def send_transaction(self, node, timeout_s):
        """Returns None if an upload has failed."""
        encoded = []
        for mutation in self.mutations:
            encoded.append({name: value for name, value in mutation.items() if name != "files"})
            if "files" in mutation:
                reply = await self.stage_upload(node, mutation["namespace"], mutation["files"])
                if reply.status != 200:
                    return None
                encoded[-1]["upload_id"] = reply.json["upload_id"]
        disconnect_s = random.uniform(0.001, 0.03) if random.random() < 0.05 else None
        body = {"mutations": encoded}
        return await self.client.send_request(
            node, "POST", "/v1/transactions", body, self.get_headers(), timeout_s, disconnect_s
        )

    async def send_try(self, node, timeout_s):
        first = self.mutations[0]
        if (
            len(self.mutations) == 1
            and first["type"] in ("put", "remove")
            and not {"attributes", "empty", "ignore_missing"} & first.keys()
        ):
            return await self.send_part_request(node, timeout_s)
        return await self.send_transaction(node, timeout_s)


class Operation(Transaction):
    def __init__(self, recorder, mutations):
        super().__init__(recorder, mutations)
        home, offset_s = self.namespaces[0], random.choice(self.options.id_offsets)
        self.is_aligned, self.abort_count = recorder.should_align_id(), 0
        self.first_name = get_first_name(home, mutations)
        if self.is_aligned:  # No node checks the name in an id.
            name = self.first_name if random.random() < 0.8 else "wrong"
            self.id = generate_aligned_id(home, name, offset_s)
        else:
            self.id = generate_plain_id(offset_s)
        self.record = recorder.start_operation(
            self.id, {mutation["type"] for mutation in mutations}
        )
        self.record["home"] = home
        self.record["if_versions"] = [mutation.get("if_version") for mutation in mutations]
        self.possible_principals = set()

    async def send_try(self, node, timeout_s):
        self.possible_principals.add(f"node:n{node}")
        if random.random() < self.options.command_fraction and not any(
            "files" in mutation or mutation["type"] == "drop" for mutation in self.mutations
        ):
            return await self.send_with_command()
        return await super().send_try(node, timeout_s)

    async def send_lookup(self, kind, node, timeout_s):
        """Returns None if an aligned id is rejected in a namespace that it may not have reached."""
        namespace, outcome = random.choice(self.namespaces), self.record["outcome"]
        method, path = (
            "GET" if kind == "wait" else "DELETE",
            get_path(namespace, "operations", self.id),
        )
        self.abort_count += kind == "abort"
        first_name = self.first_name if self.recorder.should_use_new_call(0.5) else None
        reply = await self.client.send_request(
            node, method, path, timeout_s=timeout_s, first_name=first_name
        )
        reply.is_from_aligned_home = self.is_aligned and namespace == self.record["home"]
        has_reached_all = outcome and outcome["outcome"] == "committed"
        if (
            reply.status == 400
            and self.is_aligned
            and namespace != self.record["home"]
            and not has_reached_all
        ):
            self.abort_count -= kind == "abort"
            return None
        return reply

    def report_violation(self, promise, text, reply):
        self.recorder.report_violation(promise, text, self.record, reply)

    def check_principal(self, reply):
        """All outcomes name the same sender of a try. A command is a node with its own id."""
        principal = reply.json.get("principal", "")
        is_sender = principal in self.possible_principals or principal.startswith("node:cli-")
        self.recorder.counts["compared principals"] += 1
        if not is_sender or self.record.setdefault("principal", principal) != principal:
            self.report_violation("AUD1", "an outcome has a wrong principal", reply)

    def check_final_outcome(self, kind, reply):
        record, evidence = self.record, reply.json.get("evidence")
        outcome = {name: reply.json.get(name) for name in OUTCOME_FIELDS}
        cluster = self.recorder.cluster
        if record["start"] < cluster.older_nodes_end_time:
            # Releases before 0.5 name the namespace of an abort, and return no sequence.
            if not self.is_aligned and outcome["reason"] == "aborted":
                outcome["namespace"] = ""
            for part in outcome["parts"] or []:
                part.pop("sequence", None)
        elif evidence and outcome["outcome"] == "committed":
            self.check_principal(reply)
        self.recorder.counts[f"final by {kind}"] += 1
        if record["outcome"] is None:
            record.update(outcome=outcome, end=reply.end, evidence=evidence)
            record["revision"] = reply.json.get("revision")
        elif outcome != record["outcome"] and evidence and record["evidence"]:
            self.report_violation("OUT2", f"{kind} returned another outcome", reply)
        has_no_home = (outcome["reason"] == "aborted" and not self.is_aligned) or (
            kind != "send" and not evidence and not reply.is_from_aligned_home
        )
        if outcome["namespace"] != ("" if has_no_home else record["home"]):
            self.report_violation("OUT2", f"{kind} returned a wrong home", reply)
        is_fenced = cluster.is_fenced(reply.node) and record["start"] > cluster.upgrade_end_time
        if is_fenced and outcome["outcome"] == "committed":
            self.report_violation("UPG3", "an older node committed after the upgrade", reply)
        if outcome["reason"] == "aborted" and not self.abort_count:
            self.report_violation("OUT3", "aborted without an abort", reply)

    async def run_step(self, kind, node, timeout_s, delay_s=0):
        await asyncio.sleep(delay_s)
        record = self.record
        if kind == "send":
            reply = await self.send_try(node, timeout_s)
        else:
            reply = await self.send_lookup(kind, node, timeout_s)
        if reply is None:
            return
        record["tries"].append((kind, *reply.get_summary()))
        if reply.json.get("reason") == "below_horizon":
            record["is_below_horizon"] = True
            age_s = time.time() - record["start"] + max(map(abs, self.options.id_offsets))
            if age_s < self.options.receipt_retention:
                self.report_violation("OUT4", "below_horizon within receipt-retention", reply)
        if reply.json.get("outcome") in ("committed", "refused"):
            self.check_final_outcome(kind, reply)
        elif 400 <= reply.status < 500:
            self.report_violation("OUT2", f"{kind} got {reply.status}", reply)
            raise UnsettledError

    async def check_later(self):
        recorder, record, first = self.recorder, self.record, self.mutations[0]
        await recorder.sleep_within_run(random.uniform(0, 40), overrun_s=3)
        await self.run_step(random.choice(["send", "wait", "abort"]), recorder.select_node(), 3)
        if (
            len(self.mutations) == 1
            and first["type"] == "remove"
            and record["outcome"]["outcome"] == "committed"
            and time.time() < record["start"] + self.options.receipt_retention - 10
        ):
            body = {"mutations": [first | {"if_version": "7-7"}]}
            reply = await self.client.send_request(
                recorder.select_node(), "POST", "/v1/transactions", body, self.get_headers()
            )
            if 0 < reply.status < 500:
                recorder.counts["compared reused id"] += 1
                if reply.status != 422:
                    self.report_violation("OUT2", "a reused id got no 422", reply)

    async def wait_for_outcome(self, preferred_node):
        recorder, record = self.recorder, self.record
        timeout_s = random.choice([0.02, 0.3] + [3] * 10)
        steps = [self.run_step("send", recorder.select_node(preferred_node), timeout_s)]
        if random.random() < 0.12:
            kind = random.choice(["send", "send", "abort", "wait"])
            steps.append(self.run_step(kind, recorder.select_node(), 1, random.uniform(0, 0.04)))
        await asyncio.gather(*steps)
        while record["outcome"] is None:
            if time.time() > recorder.settle_time:
                details = self.id, record["types"], record["home"], record["tries"][-5:]
                recorder.report_violation("REC1", "operation did not settle", *details)
                raise UnsettledError
            if record.get("is_below_horizon"):
                raise UnsettledError
            kind = random.choices(["send", "wait", "abort"], [6, 2, 1.5])[0]
            timeout_s = 0.5 if kind == "wait" else 3 if len(record["tries"]) < 12 else 20
            await self.run_step(kind, recorder.select_node(), timeout_s, 0.03)


async def commit_mutations(recorder, mutations, preferred_node=None):
    """Returns the record of the operation once its outcome is final."""
    operation = Operation(recorder, mutations)
    await operation.wait_for_outcome(preferred_node)
    outcome, types = operation.record["outcome"], operation.record["types"]
    recorder.counts[f"{outcome['outcome']} {outcome['reason'] or '+'.join(types)}"] += 1
    if random.random() < 0.1 and len(mutations) < 50:
        recorder.start_check(operation.check_later())
    return operation.record
