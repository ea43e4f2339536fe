"""Operation ids as docs/http-api.md specifies them, without the code of any client."""

import random
import time
import uuid

from catalog_model import get_mutated_namespaces

PLAIN_VERSION, ALIGNED_VERSION = 0x7, 0xA


def hash_text(text):
    crc = 0xFFFFFFFF
    for byte in text.encode():
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return (crc ^ 0xFFFFFFFF) * 0x9E3779B1 >> 16 & 0xFFFF


def format_id(offset_s, version, suffix):
    value = int((time.time() + offset_s) * 1000) << 80 | version << 76 | 0b10 << 62 | suffix
    return str(uuid.UUID(int=value | random.getrandbits(12) << 64 | random.getrandbits(30) << 32))


def generate_plain_id(offset_s=0):
    return format_id(offset_s, PLAIN_VERSION, random.getrandbits(32))


def generate_aligned_id(home, first_name, offset_s=0):
    return format_id(offset_s, ALIGNED_VERSION, hash_text(home) << 16 | hash_text(first_name))


def get_first_name(home, mutations):
    for mutation in mutations:
        if "to_name" in mutation and mutation.get("to_namespace", mutation["namespace"]) == home:
            return mutation["to_name"]
        if home in get_mutated_namespaces(mutation) and mutation["type"] != "require_properties":
            return mutation.get("name") or mutation.get("prefix") or ""
    return ""
