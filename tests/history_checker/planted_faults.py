"""Falsifies one reply before the clients see it, to show that the checks detect it."""

import json
import re
import urllib.parse

# The promises of which a run must report at least one.
PLANTED_FAULTS = {
    "lost_part": {"RD1", "VIEW7", "FEED1", "FEED2"},
    "stale_resolve": {"RD1"},
    "stale_min_revision": {"MIN1"},
    "false_refusal": {"OUT1", "OUT2", "RD1"},
    "wrong_byte": {"RD2"},
    "skipped_change": {"FEED2", "FEED3"},
    "partial_change": {"FEED2", "FEED3"},
    "repeated_change": {"FEED2"},
    "other_outcome": {"OUT1", "OUT2", "TX1", "RD1", "FEED2"},
    "view_lacks_part": {"VIEW1", "VIEW4", "RD4", "RD5"},
}
first_resolves = {}
# A time may select one of several states, so its listing can be right without its last part.
restore_revisions = set()
# By path: a time by which the version of its first resolve was replaced.
replacement_times = {}
# By revision: a time that is not after its instant.
revision_start_times = {}


def find_stale_body(kind, target, reply):
    """Returns the first resolve of this name, if that is certainly no valid answer now."""
    path, _, query = target.partition("?")
    revision = urllib.parse.parse_qs(query).get("min_revision", [None])[0]
    if revision is None:
        first_end_time, first_body = first_resolves.setdefault(path, (reply.end, reply.json))
        if reply.start > first_end_time and reply.json["version"] != first_body["version"]:
            replacement_times.setdefault(path, reply.end)
    if (revision is not None) != (kind == "stale_min_revision") or path not in replacement_times:
        return None
    min_time = revision_start_times[revision] if revision else reply.start
    return first_resolves[path][1] if replacement_times[path] < min_time else None


def find_certainly_bound_part(target, reply, operations):
    """Returns a listed part that every valid answer has, or None.

    It was committed before the call, and no client has tried to remove it yet. Each removal of a
    contended name states its version.
    """
    parts = {
        part
        for operation in operations.values()
        if operation["end"] < reply.start
        for part in operation["added"]
    }
    stated_versions = {
        version for operation in operations.values() for version in operation.get("if_versions", [])
    }
    for entry in reply.json["parts"]:
        name, version = entry["name"], entry["version"]
        is_committed = (target.split("/")[3], name, version) in parts
        if name.startswith("c/") and is_committed and version not in stated_versions:
            return entry
    return None


def plant_fault(kind, method, target, reply, operations):
    """Returns True if it has changed `reply`. `operations` has the records of the recorder."""
    if reply.status != 200 or ("min_revision" in target and kind != "stale_min_revision"):
        return False
    if kind == "wrong_byte" and method == "GET" and "/files/" in target:
        reply.body = bytes([reply.body[0] ^ 1]) + reply.body[1:]
        return True
    body, is_listing = reply.json, method == "GET" and "/parts?" in target
    if not isinstance(body, dict):
        return False
    if "/restores" in target:
        restore_revisions.add(body["revision"])
    changes = ("/hot" in target and body.get("changes")) or [{"added": []}]
    if (
        kind == "lost_part"
        and is_listing
        and not re.search("prefix|revision|page_token", target)
        and "hot" in target
        and len(body["parts"]) > 20
    ):
        if (entry := find_certainly_bound_part(target, reply, operations)) is None:
            return False
        body["parts"].remove(entry)
    elif (
        kind == "view_lacks_part"
        and is_listing
        and "prefix" in target
        and "revision" in target
        and not any(revision in target for revision in restore_revisions)
        and body["parts"]
    ):
        body["parts"].pop()
    elif kind.startswith("stale_") and method == "GET" and re.search(r"/parts/c%2F\d\?", target):
        if (body := find_stale_body(kind, target, reply)) is None:
            return False
    elif kind == "false_refusal" and method == "PUT" and "/parts/c%2F" in target:
        body = body | {"outcome": "refused", "reason": "upload_lost"}
    elif kind == "other_outcome" and "/operations/" in target and body.get("parts"):
        # A false first outcome may be contradicted by nothing that a client observes in time.
        if not (body.get("evidence") and operations.get(body["operation_id"], {}).get("evidence")):
            return False
        body["parts"][0]["version"] = "9-9"
    elif kind == "skipped_change" and changes[0]["added"]:
        changes.pop(0)
    elif kind == "partial_change" and len(changes[0]["added"]) > 1:
        changes[0]["added"].pop()
    elif kind == "repeated_change" and changes[0]["added"]:
        changes.append(changes[0])
    else:
        return False
    reply.json, reply.body = body, json.dumps(body).encode()
    return True
