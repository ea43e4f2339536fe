"""An output directory that is either complete or absent."""

import contextlib
import os
import shutil
import stat
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import IO


def _sync_path(path: str | Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _copy_permissions(source: Path, target: Path) -> None:
    """A user who may not assign the group keeps their own, which then gets no access."""
    status = source.stat()
    mode = stat.S_IMODE(status.st_mode)
    try:
        os.chown(target, -1, status.st_gid)
    except OSError:
        mode &= ~stat.S_IRWXG
    with contextlib.suppress(OSError):  # Only root may.
        os.chown(target, status.st_uid, -1)
    target.chmod(mode)


@contextlib.contextmanager
def create_directory_atomically(directory: Path) -> Iterator[Path]:
    """Yields a hidden directory beside `directory`, then syncs it and renames it."""
    if directory.exists() and any(directory.iterdir()):
        raise FileExistsError(f"output directory {str(directory)!r} is not empty")
    if directory.exists() and directory.samefile("."):
        raise OSError(
            f"output directory {str(directory)!r} is the working directory, which cannot be "
            "replaced; use a subdirectory"
        )
    incomplete = directory.parent / f".deed-incomplete-{uuid.uuid4().hex}"
    incomplete.mkdir(parents=True)
    try:
        if directory.exists():
            _copy_permissions(directory, incomplete)
        yield incomplete
        for path in (*incomplete.rglob("*"), incomplete):
            _sync_path(path)
        incomplete.rename(directory)
        _sync_path(directory.parent)
    finally:
        shutil.rmtree(incomplete, ignore_errors=True)


def create_file(directory: Path, path: str) -> IO[bytes]:
    """Fails if the file system takes `path` for that of an earlier file."""
    (directory / path).parent.mkdir(parents=True, exist_ok=True)
    return open(directory / path, "xb")
