#!/usr/bin/python3
"""Checks that `deed gc erase` leaves only the contents of live parts in a pool and its backup.

Usage: check_erasure.py SEED [kill]

Random mutations, restores and backups come first. Each file, path and attribute has a unique tag.
With `kill`, nodes and backups are killed too.
"""

import contextlib
import itertools
import random
import re
import sys
import threading
import time
from pathlib import Path

sys.path.extend(
    str(Path(__file__).resolve().parents[2] / directory)
    for directory in ("clients/python", "tests/reproductions")
)

from _backup import OperatorDeployment
from _collector import decompress_frames
from deedstore import (
    Client,
    Clone,
    Concatenate,
    DeedError,
    Drop,
    Put,
    Remove,
    Rename,
    Snapshot,
    Source,
)

random.seed(int(sys.argv[1]))
HAS_KILLS, TAG_PATTERN, serial = (
    "kill" in sys.argv,
    re.compile(rb"(?:BYTES|PATH|ATTRIBUTE)\d{6}"),
    itertools.count(),
)
NODE_OPTIONS = (
    "--gc-interval",
    "1",
    *(("--pack-threshold", "8192", "--chunk-size", "16384") if int(sys.argv[1]) % 2 else ()),
)


def generate_files():
    return {
        random.choice(["data", f"PATH{next(serial):06}"]): b"BYTES%06d."
        % next(serial)
        * random.choice([1, 5, 5, 300, 300, 2000, 2000, 95000 if random.random() < 0.2 else 1])
        for _ in range(random.randint(1, 3))
    }


def run_step(client):
    namespace, target = random.sample([f"t{index}" for index in range(5)], 2)
    names, name, draw = (
        [part.name for part in client.list_parts(namespace)],
        f"p{next(serial)}",
        random.random(),
    )
    if len(names) < 3 or draw < 0.3:
        client.commit(
            [
                Put(
                    namespace,
                    name,
                    generate_files(),
                    attributes={"a": f"ATTRIBUTE{next(serial):06}"},
                )
            ]
        )
    elif draw < 0.45:
        revision = client.get_revision(namespace)
        client.commit([Remove(namespace, random.choice(names))])
        client.restore(
            namespace,
            random.choice([target, "restored"]),
            revision=revision,
            keep_existing=True,
            prefix=random.choice(names)[:3],
        )
    elif draw < 0.5:
        client.open_view(namespace)
    else:
        part = client.resolve(namespace, random.choice(names))
        client.commit(
            random.choice(
                [
                    [Remove(namespace, part.name)],
                    [Remove(namespace, part.name)],
                    [Rename(namespace, part.name, name, to_namespace=target)],
                    [
                        Clone(
                            namespace,
                            part.name,
                            name,
                            to_namespace=target,
                            remove_paths=list(part.files)[1:],
                        ),
                        Remove(namespace, part.name),
                    ],
                    [
                        Clone(namespace, part.name, name, files=generate_files()),
                        Remove(namespace, part.name),
                    ],
                    [
                        Concatenate(
                            namespace, [Source(source) for source in random.sample(names, 2)], name
                        )
                    ],
                    random.choice(
                        [
                            [Drop(target), Snapshot(namespace, target)],
                            [Drop("restored")],
                            [Drop(namespace, prefix=part.name[:3])],
                        ]
                    ),
                ]
            )
        )


def run_steps(nodes, end_time):
    while time.time() < end_time:
        urls = [node["url"] for node in random.sample(nodes, 2)]
        with contextlib.suppress(DeedError), Client(urls, timeout_s=5) as client:
            run_step(client)
            time.sleep(0.02)


def run_load(deployment, nodes):
    end_time = time.time() + 10
    threads = [threading.Thread(target=run_steps, args=(nodes, end_time)) for _ in range(3)]
    for thread in threads:
        thread.start()
    while time.time() < end_time:
        backup = deployment.start_command("backup", "--to", "s3://deed/backup")
        if HAS_KILLS and random.random() < 0.7:
            time.sleep(random.uniform(0.5, 2))
            backup.kill()
            index = random.randrange(2)
            nodes[index]["process"].kill()
            nodes[index] = deployment.start_node(f"n{index}", *NODE_OPTIONS)
        backup.wait()
    for thread in threads:
        thread.join()


def read_live_tags(nodes):
    client, live_tags = Client([node["url"] for node in nodes]), set()
    for namespace in client.list_namespaces():
        for part in client.resolve_parts(namespace, list(client.list_parts(namespace))):
            live_tags.update(
                TAG_PATTERN.findall(
                    repr((part.attributes, part.files)).encode()
                    + b"".join(client.read_part(part).values())
                )
            )
    return live_tags


def main():
    with OperatorDeployment("express") as deployment:
        nodes = [deployment.start_node(f"n{index}", *NODE_OPTIONS) for index in range(2)]
        run_load(deployment, nodes)
        live_tags = read_live_tags(nodes)
        deployment.run_json("backup", "--to", "s3://deed/backup")
        flags = ["--end-undo", "--end-views", "--max-duration", "90"]
        erasures = {
            prefix: deployment.start_command("gc", "erase", *flags, prefix=prefix)
            for prefix in ("pool", "backup")
        }
        has_remains = False
        for prefix, erasure in erasures.items():
            exit_code = erasure.wait()
            remains = {
                key: sorted(tags)[:3]
                for key, content in deployment.download_objects(prefix + "/").items()
                if (
                    tags := set(TAG_PATTERN.findall(content + decompress_frames(content)))
                    - live_tags
                )
            }
            has_remains |= exit_code == 0 and bool(remains)
            print(
                f"{prefix}: exit code {exit_code}, {len(live_tags)} live tags,",
                f"{len(remains)} objects with removed tags",
                list(remains.items())[:4],
            )
    return int(has_remains)


sys.exit(main())
