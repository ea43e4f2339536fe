#!/usr/bin/python3
"""A token that reads two prefixes lists its namespaces in pages of two, on SeaweedFS.

With --control, the store is MinIO. --store=ceph and --store=emulator pass too.
"""

import json
from pathlib import Path
from urllib.parse import urlencode

from _assumptions import IS_CONTROL, StoreDeployment, get_option, require_setup
from _deployment import build_tar, generate_operation_id, report_findings, send_request

ADMIN_TOKEN, SCOPED_TOKEN = (
    "admin-token-0123456789abcdef0123456789",
    "scoped-token-0123456789abcdef012345678",
)
LONG_NAME = "x" * 100
NAMES = [
    "ads.clicks",
    "ads.views",
    "billing.invoices",
    "crm.accounts",
    "crm.contacts",
    "web.sessions",
    LONG_NAME,
    LONG_NAME + ".tmp",
]


def list_namespaces(node, token, **query):
    """Returns the names of all pages, and then the error that ended the listing, if any."""
    names = []
    while len(names) < 50:
        status, body = send_request(
            node["url"],
            "GET",
            "/v1/namespaces?" + urlencode(query | {"timeout_ms": 4000}),
            headers={"Authorization": f"Bearer {token}"},
        )
        if status != 200:
            return [*names, f"HTTP {status} {body.decode().strip()[:260]}"]
        page = json.loads(body)
        names += page["namespaces"]
        if not page["truncated"]:
            break
        query["start_after"] = names[-1]
    return names


with StoreDeployment(get_option("--store", "minio" if IS_CONTROL else "seaweedfs")) as deployment:
    access_path = Path(deployment.directory.name, "access.toml")
    access_path.write_text(
        f'[tokens.admin]\nsecret = "{ADMIN_TOKEN}"\nwrite = [""]\n'
        f'[tokens.analyst]\nsecret = "{SCOPED_TOKEN}"\nread = ["ads.", "crm."]\n'
    )
    node = deployment.start_node("server-a", "--access-file", str(access_path))
    for name in NAMES:
        status, body = send_request(
            node["url"],
            "PUT",
            f"/v1/namespaces/{name}/parts/part",
            build_tar({"data": b"1"}),
            {"Idempotency-Key": generate_operation_id(), "Authorization": f"Bearer {ADMIN_TOKEN}"},
        )
        require_setup(status == 200, f"publish to {name}: {status} {body}")
    cases = [
        (
            "a token with two prefixes, limit 2",
            SCOPED_TOKEN,
            {"limit": 2},
            [name for name in NAMES if name.startswith(("ads.", "crm."))],
        ),
        (
            "prefix crm. with start_after ads.views",
            ADMIN_TOKEN,
            {"prefix": "crm.", "start_after": "ads.views"},
            NAMES[3:5],
        ),
        ("prefix x", ADMIN_TOKEN, {"prefix": "x"}, NAMES[6:]),
        ("start_after the 100-byte name", ADMIN_TOKEN, {"start_after": LONG_NAME}, NAMES[7:]),
    ]
    findings = []
    for description, token, query, expected in cases:
        if (names := list_namespaces(node, token, **query)) != expected:
            findings.append(
                f"{description}: expected {expected}, got {names}".replace(LONG_NAME, "x*100")
            )
    report_findings(findings, "all listings of namespaces are complete and sorted")
