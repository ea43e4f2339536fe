"""Running `deed` from the tests, the benchmarks and the demonstration, and waiting for it."""

import os
import subprocess
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TypeVar

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
BINARY_DIRECTORY = Path(os.environ.get("DEED_BIN_DIR", REPOSITORY_ROOT / "build/release/bin"))
DEED = str(BINARY_DIRECTORY.resolve() / "deed")
# Only ends a wait that hangs; no test asserts on speed.
TIMEOUT_S = 180

Value = TypeVar("Value")


def create_environment(overrides: Mapping[str, str] | None = None) -> dict[str, str]:
    """Returns the environment without the caller's own AWS or deedstore configuration."""
    inherited = {k: v for k, v in os.environ.items() if not k.startswith(("AWS_", "DEED_"))}
    isolation = {
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    }
    return {**inherited, **isolation, **(overrides or {})}


def run_deed(
    *arguments: object,
    env: Mapping[str, str] | None = None,
    exit_code: int | None = 0,
    stdin: bytes = b"",
    timeout_s: float | None = TIMEOUT_S,
    executable: str | Path = DEED,
) -> subprocess.CompletedProcess[bytes]:
    """Raises RuntimeError unless the exit code is `exit_code`, or `exit_code` is None."""
    result = subprocess.run(
        [executable, *map(str, arguments)],
        env=create_environment(env),
        input=stdin,
        capture_output=True,
        timeout=timeout_s,
    )
    if exit_code not in (None, result.returncode):
        raise RuntimeError(f"expected exit code {exit_code}: {result}")
    return result


def wait_until(
    predicate: Callable[[], Value | None],
    description: str = "",
    timeout_s: float = TIMEOUT_S,
    poll_interval_s: float = 0.02,
    retried_errors: tuple[type[Exception], ...] = (OSError,),
) -> Value:
    """Returns the first true value of `predicate`, for which `retried_errors` count as false."""
    deadline = time.monotonic() + timeout_s
    last_error = None
    while time.monotonic() < deadline:
        try:
            if value := predicate():
                return value
        except retried_errors as error:
            last_error = error
        time.sleep(poll_interval_s)
    message = f"timeout after {timeout_s} s while waiting for: {description or predicate}"
    raise RuntimeError(message) from last_error
