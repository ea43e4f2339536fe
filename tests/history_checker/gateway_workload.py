"""Clients of the S3 gateway that retry like several SDKs, and locks without an invocation id."""

import asyncio
import base64
import hashlib
import itertools
import random
import re
import time
import uuid

from api_client import get_content
from recorder import UnsettledError

AGENTS = {
    "botocore": "Botocore/1.40",
    "pyarrow": "aws-sdk-cpp/1.11.600",
    "crt": "aws-sdk-cpp/1.11.600 CRTS3NativeClient/0.1",
}


def find_elements(reply, name):
    return [
        text.replace("&quot;", '"')
        for text in re.findall(f"<{name}>(.*?)</{name}>", reply.body.decode(errors="replace"))
    ]


class ObjectOwner:
    """The only writer of one prefix in two buckets."""

    def __init__(self, recorder, index):
        self.recorder, self.prefix, self.objects = recorder, f"g{index}/", {}
        self.agent = ["botocore", "pyarrow", "botocore", "crt"][index % 4]

    def select_path(self, bucket=None):
        bucket = bucket or random.choice(["bucket0", "bucket0", "bucket1"])
        return f"/{bucket}/{self.prefix}{random.randrange(6)}"

    async def send_call(
        self, kind, expected_status, method, path, body=b"", headers=None, query=None
    ):
        """Retries like an SDK whose replies are sometimes lost. All final answers must agree."""
        recorder, answers, tries = self.recorder, set(), []
        headers = {
            "amz-sdk-invocation-id": str(uuid.uuid4()),
            "user-agent": AGENTS[self.agent],
            **(headers or {}),
        }
        for try_index in itertools.count(1):
            reply = await recorder.client.send_s3_request(
                recorder.select_node(),
                method,
                path,
                body,
                headers | {"amz-sdk-request": f"attempt={1 if self.agent == 'crt' else try_index}"},
                query,
                random.choice([random.uniform(0.002, 0.04), 4, 4, 4, 4, 4]),
            )
            tries.append(reply.get_summary())
            token = (query or {}).get("continuation-token")
            if recorder.cluster.permitted_errors.is_newer_token_rejected(token, reply):
                continue
            if 0 < reply.status < 500:
                answers.add(
                    (
                        reply.status,
                        *find_elements(reply, "UploadId"),
                        *(
                            [reply.headers.get("etag"), *find_elements(reply, "ETag")]
                            if method != "GET"
                            else []
                        ),
                    )
                )
                if method == "GET" or random.random() < 0.8:
                    break
            elif time.time() > recorder.settle_time or (
                try_index > 60
                and all(entry[3] in (0, 503) for entry in tries[-40:])
                and b"fork()" in reply.body
            ):
                recorder.report_violation(
                    "GW2" if b"fork()" in reply.body else "REC1",
                    f"gateway {kind} of {self.agent} did not settle",
                    path,
                    tries[:8],
                    reply,
                )
                raise UnsettledError
        recorder.counts[f"gateway {kind} {self.agent} {reply.status}"] += 1
        recorder.counts["gateway calls"] += 1
        if len(answers) > 1 or reply.status != expected_status:
            recorder.report_violation(
                "GW2",
                f"gateway {kind} of {self.agent} differs from the model",
                path,
                expected_status,
                answers,
                tries,
                reply,
            )
            raise UnsettledError
        return reply

    def generate_pieces(self):
        return self.recorder.generate_files()["data"] + ((next(self.recorder.serial), 8),)

    async def put_object(self):
        path, pieces, label = (
            self.select_path(),
            self.generate_pieces(),
            str(next(self.recorder.serial)),
        )
        reply = await self.send_call(
            "put", 200, "PUT", path, get_content(pieces), {"x-amz-meta-label": label}
        )
        self.objects[path] = (reply.headers["etag"], pieces, label)

    async def copy_object(self):
        source, target = self.select_path(), self.select_path()
        if source != target:
            reply = await self.send_call(
                "copy",
                200 if source in self.objects else 404,
                "PUT",
                target,
                headers={"x-amz-copy-source": source},
            )
            if source in self.objects:
                self.objects[target] = (find_elements(reply, "ETag")[0], *self.objects[source][1:])

    async def delete_object(self):
        await self.send_call("delete", 204, "DELETE", path := self.select_path())
        self.objects.pop(path, None)

    async def delete_objects(self):
        paths = {self.select_path("bucket0") for _ in range(3)}
        body = (
            "<Delete>"
            + "".join(f"<Object><Key>{path.split('/', 2)[2]}</Key></Object>" for path in paths)
            + "</Delete>"
        )
        await self.send_call(
            "delete_objects",
            200,
            "POST",
            "/bucket0",
            body.encode(),
            {"content-md5": base64.b64encode(hashlib.md5(body.encode()).digest()).decode()},
            {"delete": ""},
        )
        for path in paths:
            self.objects.pop(path, None)

    async def upload_in_parts(self):
        path, label, parts = self.select_path(), str(next(self.recorder.serial)), {}
        query = {
            "uploadId": find_elements(
                await self.send_call(
                    "create_upload",
                    200,
                    "POST",
                    path,
                    headers={
                        "x-amz-meta-label": label,
                        "user-agent": AGENTS["botocore"]
                        + " CRTS3NativeClient" * (self.agent == "crt"),
                    },
                    query={"uploads": ""},
                ),
                "UploadId",
            )[0]
        }
        for number, pieces in [(1, ((random.randrange(2), 5 << 20),))] * (
            random.random() < 0.03
        ) + [(2, self.generate_pieces()) for _ in range(random.randint(1, 2))]:
            parts[number] = (
                (
                    await self.send_call(
                        "upload_part",
                        200,
                        "PUT",
                        path,
                        get_content(pieces),
                        query=query | {"partNumber": str(number)},
                    )
                ).headers["etag"],
                pieces,
            )
        if find_elements(
            reply := await self.send_call("list_parts", 200, "GET", path, query=query), "ETag"
        ) != [etag for etag, _ in parts.values()]:
            self.recorder.report_violation(
                "GW7", "ListParts differs from the model", path, parts, reply
            )
        body = (
            "<CompleteMultipartUpload>"
            + "".join(
                f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
                for number, (etag, _) in parts.items()
            )
            + "</CompleteMultipartUpload>"
        ).encode()
        if random.random() < 0.15:
            await self.send_call("abort_upload", 204, "DELETE", path, query=query)
            await self.send_call("complete", 404, "POST", path, body, query=query)
            return
        if path in self.objects and random.random() < 0.3:
            await self.send_call("complete", 412, "POST", path, body, {"if-none-match": "*"}, query)
        reply = await self.send_call("complete", 200, "POST", path, body, query=query)
        self.objects[path] = (
            find_elements(reply, "ETag")[0],
            sum((pieces for _, pieces in parts.values()), ()),
            label,
        )

    async def check_object(self, path=None):
        path = path or self.select_path()
        reply = await self.send_call("get", 200 if path in self.objects else 404, "GET", path)
        if path in self.objects:
            etag, pieces, label = self.objects[path]
            if (reply.headers["etag"], reply.body, reply.headers.get("x-amz-meta-label")) != (
                etag,
                get_content(pieces),
                label,
            ):
                self.recorder.report_violation(
                    "GW1",
                    f"object of {self.agent} differs from the model",
                    path,
                    self.objects[path],
                    reply.headers,
                )
                raise UnsettledError

    async def check_listing(self):
        """Writes between the pages, which must all show the instant of the first."""
        expected = sorted(
            (path.split("/", 2)[2], entry[0])
            for path, entry in self.objects.items()
            if path.startswith("/bucket0/")
        )
        query, found, start = (
            {"list-type": "2", "prefix": self.prefix, "max-keys": "2"},
            [],
            time.time(),
        )
        while True:
            reply = await self.send_call("list", 200, "GET", "/bucket0", query=query)
            found += zip(find_elements(reply, "Key"), find_elements(reply, "ETag"), strict=True)
            if not (tokens := find_elements(reply, "NextContinuationToken")):
                break
            query["continuation-token"] = tokens[0]
            self.recorder.cluster.permitted_errors.record_continuation_token(reply.node, tokens[0])
            await random.choice([self.put_object, self.delete_objects])()
        if (
            found != expected
            and time.time() < start + self.recorder.options.retention
            and not self.recorder.options.has_erasures
        ):
            self.recorder.report_violation(
                "GW6", "pages show different instants", expected, found, start
            )

    async def run_client(self):
        actions = {
            self.put_object: 5,
            self.copy_object: 4,
            self.delete_object: 2,
            self.delete_objects: 1,
            self.upload_in_parts: 2,
            self.check_object: 8,
            self.check_listing: 1,
        }
        while self.recorder.is_running():
            await random.choices(list(actions), list(actions.values()))[0]()
            await self.recorder.wait_between_calls(0.01)
        for bucket, index in itertools.product(("bucket0", "bucket1"), range(6)):
            await self.check_object(f"/{bucket}/{self.prefix}{index}")


async def run_lock_race(recorder):
    """Clients without invocation ids create one key. Only the winner gets 200, and never 412."""

    async def create_lock(path, content):
        statuses = []
        while len(statuses) < 3 and not {200, 412} & set(statuses[-1:]):
            statuses.append(
                (
                    await recorder.client.send_s3_request(
                        recorder.select_node(),
                        "PUT",
                        path,
                        content,
                        {"if-none-match": "*"},
                        timeout_s=random.choice([0.02, 4, 4]),
                    )
                ).status
            )
        return statuses

    while recorder.is_running():
        path = f"/bucket0/lock/{next(recorder.serial)}"
        results = await asyncio.gather(*(create_lock(path, b"%d" % index) for index in range(3)))
        reply = await recorder.client.send_s3_request(recorder.select_node(), "GET", path)
        recorder.counts["gateway calls"] += 3
        if reply.status in (200, 404):
            recorder.counts["compared lock races"] += 1
            for index, statuses in enumerate(results):
                is_winner = reply.body == b"%d" % index
                if (200 in statuses and not is_winner) or (
                    412 in statuses and (is_winner or reply.status == 404)
                ):
                    recorder.report_violation(
                        "GW3", "answer contradicts the stored lock", path, results, reply
                    )
        await recorder.wait_between_calls(0.1)
