import subprocess
import sys

from harness import DEED, REPOSITORY_ROOT, create_environment


def run_demo(executable, temporary_directory):
    return subprocess.run(
        [sys.executable, REPOSITORY_ROOT / "scripts/demo.py", "--deed", executable],
        env=create_environment({"TMPDIR": str(temporary_directory), "AWS_PROFILE": "absent"}),
        capture_output=True,
        text=True,
        timeout=600,
    )


def test_demo_verifies_the_main_job_and_cleans_up(tmp_path):
    result = run_demo(DEED, tmp_path)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "Every result was verified" in result.stdout
    assert not list(tmp_path.iterdir())


def test_demo_fails_when_a_fetched_file_differs(tmp_path):
    wrapper = tmp_path / "deed"
    wrapper.write_text(
        f'#!/bin/sh\n"{DEED}" "$@" || exit\n[ "$1" != fetch ] || echo 0 > "$4/count.txt"\n'
    )
    wrapper.chmod(0o755)
    result = run_demo(wrapper, tmp_path)
    assert result.returncode == 1
    assert "byte for byte" in result.stderr
    assert list(tmp_path.iterdir()) == [wrapper]
