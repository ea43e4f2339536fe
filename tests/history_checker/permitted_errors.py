"""The errors that the manual permits only because of a fault, and only while that fault lasts."""

import collections
import re
import time
from urllib.parse import parse_qs, urlsplit

INFINITY = float("inf")
CLOCK_DELAY_S = 2  # libfaketime caches the offset for a second, which it counts in whole seconds.
DAMAGE_DELAY_S = 1  # A call can share a read that began before the object was restored.
# An unresolved outcome and the gateway have one code each for all permanent errors of the store.
UNSPECIFIC_CODES = {"store_error", "InternalError"}
FORMAT_CODES = {"unsupported_format", *UNSPECIFIC_CODES}
FORMAT_MESSAGE = re.compile("has format version|has a format version above")
DAMAGE_CODES = {"corrupt", *UNSPECIFIC_CODES}


def get_error_code(reply):
    if gateway_code := re.search(rb"<Code>(\w+)</Code>", reply.body):
        return gateway_code[1].decode()
    return reply.json.get("error") or reply.json.get("reason")


class PermittedErrors:
    def __init__(self, cluster):
        self.cluster = cluster
        self.missing_periods = collections.defaultdict(list)  # [start, end] by key.
        self.wrong_clock_end_times = collections.defaultdict(float)  # By node index.
        self.older_tokens = set()

    def record_removal(self, key):
        self.missing_periods[key].append([time.time(), INFINITY])

    def record_restoration(self, key):
        self.missing_periods[key][-1][1] = time.time() + DAMAGE_DELAY_S

    def record_clock_offset(self, index, offset_s):
        end_time = min(self.wrong_clock_end_times[index], time.time() + CLOCK_DELAY_S)
        self.wrong_clock_end_times[index] = INFINITY if offset_s else end_time

    def record_continuation_token(self, node, token):
        if node in self.cluster.older_indexes:
            self.older_tokens.add(token)

    def names_missing_object(self, message, start_time, end_time):
        """Returns whether `message` has the key of an object that was missing during the call."""
        return any(
            key.removeprefix("pool/") in message and start <= end_time and start_time <= end
            for key, periods in self.missing_periods.items()
            for start, end in periods
        )

    def is_newer_token_rejected(self, token, reply):
        """A fenced node cannot parse the continuation tokens of this release."""
        return (
            reply.status == 400
            and self.cluster.is_fenced(reply.node)
            and token is not None
            and token not in self.older_tokens
        )

    def is_reply_permitted(self, target, reply):
        message = reply.body.decode(errors="replace")
        if reply.status == 400:
            if "time_ms is ambiguous" in message:
                return reply.start < self.wrong_clock_end_times[reply.node]
            (token,) = parse_qs(urlsplit(target).query).get("continuation-token", [None])
            return self.is_newer_token_rejected(token, reply)
        code = get_error_code(reply)
        if FORMAT_MESSAGE.search(message):
            return code in FORMAT_CODES and self.cluster.is_fenced(reply.node)
        return code in DAMAGE_CODES and self.names_missing_object(message, reply.start, reply.end)

    def is_client_error_permitted(self, code, message, start_time, end_time):
        """Judges an error of a command or of the Python client, which do not name their node."""
        had_older_node = start_time < self.cluster.older_nodes_end_time
        if "UUIDv7" in message:  # An older node rejects aligned ids.
            return code == "invalid_argument" and had_older_node
        if FORMAT_MESSAGE.search(message):
            is_upgrading = had_older_node and end_time > self.cluster.upgrade_start_time
            return code in FORMAT_CODES and is_upgrading
        return code in DAMAGE_CODES and self.names_missing_object(message, start_time, end_time)
