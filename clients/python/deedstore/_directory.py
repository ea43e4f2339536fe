"""An output directory that is either complete or absent."""

import contextlib
import os
import shutil
import stat
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import IO

# `deed fetch` uses the same names and lock.
_TEMPORARY_PREFIX = ".deed-incomplete-"
_CONTENT_NAME = "part"
_ABANDONED_NAME = "abandoned"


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


def _get_lock_path(temporary: Path) -> Path:
    """The name repeats the random suffix: version 0.3 writes a part's files into `temporary`."""
    return temporary / f"{temporary.name}.lock"


def _lock_file(file: IO[bytes]) -> None:
    """Raises OSError if another open file has the lock."""
    import fcntl  # noqa: PLC0415 (the package can be imported on Windows, which lacks it)

    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


@contextlib.contextmanager
def _hold_lock(temporary: Path) -> Iterator[Path]:
    """Yields the lock file. It gets its name only with the lock, if the file system has locks."""
    path = temporary / "new-lock"
    with open(path, "xb") as file:
        with contextlib.suppress(OSError):
            _lock_file(file)
            path = path.rename(_get_lock_path(temporary))
        yield path


def _remove_temporary_directory(temporary: Path) -> None:
    """The lock file is last, so that a later call can continue after a kill."""
    for path in (temporary / _CONTENT_NAME, temporary / _ABANDONED_NAME, temporary):
        shutil.rmtree(path, ignore_errors=True)


def _remove_abandoned_directories(temporary: Path) -> None:
    """Removes this user's directories beside `temporary` whose writers have died.

    Each is moved first, so a writer whose lock does not reach this host fails instead of missing
    files.
    """
    for path in temporary.parent.glob(f"{_TEMPORARY_PREFIX}*"):
        with contextlib.suppress(OSError):
            status = path.lstat()
            if path != temporary and stat.S_ISDIR(status.st_mode) and status.st_uid == os.geteuid():
                with open(_get_lock_path(path), "r+b") as file:
                    _lock_file(file)
                    path.rename(temporary / _ABANDONED_NAME)
                _remove_temporary_directory(temporary / _ABANDONED_NAME)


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
    temporary = directory.parent / f"{_TEMPORARY_PREFIX}{uuid.uuid4().hex}"
    temporary.mkdir(mode=0o700, parents=True)
    try:
        with _hold_lock(temporary) as lock_path:
            _remove_abandoned_directories(temporary)
            incomplete = temporary / _CONTENT_NAME
            incomplete.mkdir()
            if directory.exists():
                _copy_permissions(directory, incomplete)
            yield incomplete
            for path in (*incomplete.rglob("*"), incomplete):
                _sync_path(path)
            # create_file would have created a removed directory again, without its earlier files.
            if not lock_path.exists():
                raise OSError(f"another process has removed {str(temporary)!r} during the download")
            incomplete.rename(directory)
            _sync_path(directory.parent)
    finally:
        _remove_temporary_directory(temporary)


def create_file(directory: Path, path: str) -> IO[bytes]:
    """Fails if the file system takes `path` for that of an earlier file."""
    (directory / path).parent.mkdir(parents=True, exist_ok=True)
    return open(directory / path, "xb")
