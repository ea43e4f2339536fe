"""Writes and reads a single writer's native parts through the S3 gateway."""

import hashlib
import itertools
import random
import time
import uuid

from api_client import (
    get_content,
)
from catalog_model import Part
from modeled_writer import ModeledWriter
from recorder import UnsettledError


class GatewayChecks(ModeledWriter):
    async def send_gateway_tries(self, record, method, path, body, headers):
        """Retries like an SDK. Returns the last reply and all final answers."""
        recorder = self.recorder
        answers = []
        for try_index in itertools.count(1):
            reply = await recorder.client.send_s3_request(
                recorder.select_node(),
                method,
                path,
                body,
                headers | {"amz-sdk-request": f"attempt={try_index}; max=999"},
                timeout_s=random.choice([0.02, 4, 4, 4, 4, 4]),
            )
            record["tries"].append(reply.get_summary())
            if 0 < reply.status < 500:
                answers.append((reply.status, reply.headers.get("etag")))
                record["end"] = min(record["end"], reply.end)
                if random.random() < 0.8:
                    break
            elif time.time() > recorder.settle_time:
                recorder.report_violation(
                    "REC1", "gateway write did not settle", record["tries"][-5:], reply
                )
                raise UnsettledError
        recorder.counts[f"gateway {reply.status}"] += 1
        return reply, answers

    async def write_through_gateway(self):
        recorder, namespace = self.recorder, self.namespaces[0]
        name = f"{self.prefix}c/object{random.randrange(3)}"
        current, files = (
            self.state.get((namespace, name)),
            {"data": recorder.generate_files()["data"]},
        )
        is_delete, is_conditional = current and random.random() < 0.3, random.random() < 0.7
        headers = {"amz-sdk-invocation-id": str(uuid.uuid4())}
        is_refusal_expected = not is_delete and is_conditional and current and random.random() < 0.2
        if not is_delete and is_conditional:
            headers |= (
                {"if-none-match": "*"}
                if not current or is_refusal_expected
                else {"if-match": f'"{self.get_etag_prefix(namespace)}{current.version}"'}
            )
        record = recorder.start_operation(headers["amz-sdk-invocation-id"], ["gateway"])
        method, body = ("DELETE", b"") if is_delete else ("PUT", get_content(files["data"]))
        reply, answers = await self.send_gateway_tries(
            record, method, f"/{namespace}/{name}", body, headers
        )
        if len(set(answers)) > 1 or reply.status != (
            412 if is_refusal_expected else 204 if is_delete else 200
        ):
            recorder.report_violation(
                "GW2", "gateway answer differs from the model", answers, headers, record, reply
            )
            raise UnsettledError
        record["outcome"] = {"outcome": "refused" if is_refusal_expected else "committed"}
        if not is_refusal_expected:
            new_state = {key: part for key, part in self.state.items() if key != (namespace, name)}
            if not is_delete:
                new_state[namespace, name] = Part(
                    reply.headers["etag"].strip('"').split("-", 1)[1], files, {}
                )
            self.record_transition(record, new_state)

    def get_etag_prefix(self, namespace):
        return (
            hashlib.sha256(f"{self.recorder.pool_id}/{namespace}".encode()).hexdigest()[:12] + "-"
        )

    async def read_through_gateway(self):
        recorder, namespace, name = (
            self.recorder,
            self.namespaces[0],
            f"{self.prefix}c/object{random.randrange(3)}",
        )
        part = self.state.get((namespace, name))
        if part is None or len(part.files) == 1:
            reply = await recorder.client.send_s3_request(
                recorder.select_node(self.node),
                "GET",
                f"/{namespace}/{name}",
                headers={"range": "bytes=0-49999"},
            )
            if 0 < reply.status < 500 and b"RequestTimeTooSkewed" not in reply.body:
                recorder.counts["compared gateway read"] += 1
                if reply.status != (206 if part else 404) or (
                    part and reply.body != get_content(*part.files.values())[:50000]
                ):
                    recorder.report_violation(
                        "B5", "gateway read differs from the model", namespace, name, part, reply
                    )
