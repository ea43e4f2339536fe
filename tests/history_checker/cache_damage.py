"""Damages the files of a node's disk cache while that node uses them."""

import contextlib
import os
import random


def flip_bytes(path, _):
    with path.open("r+b") as file:
        for _ in range(50):
            file.seek(random.randint(0, path.stat().st_size))
            file.write(random.randbytes(1))


def truncate_file(path, _):
    os.truncate(path, random.randint(0, path.stat().st_size))


def remove_file(path, _):
    path.unlink()


def misdirect_writes(path, other_path):
    """Puts valid records of other blocks at the offsets that the node's index has."""
    content = other_path.read_bytes()
    with path.open("r+b") as file:
        file.write(content)


def damage_cache_files(directory, index):
    all_paths = list(directory.glob("cache*/deed-*.blocks"))
    for path in directory.glob(f"cache{index}/deed-*.blocks"):
        damage_file = random.choice([flip_bytes, truncate_file, remove_file, misdirect_writes])
        with contextlib.suppress(FileNotFoundError):  # The node has evicted one of the files.
            damage_file(path, random.choice(all_paths or [path]))
