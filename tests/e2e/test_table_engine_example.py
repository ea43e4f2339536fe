"""examples/cpp/table_engine.cc does what docs/integrating.md says."""

import re

from harness import BINARY_DIRECTORY, run_deed

EXPECTED_OUTPUT = """\
insert: block_number=N
repeated insert: duplicate
insert with the old schema: refused version_mismatch
insert: block_number=N
select: read_part_count=1 rows 11 12
second merge claim: refused
insert into the old name: refused not_found
repeated insert: duplicate
insert: block_number=N
select: read_part_count=2 rows 1 2 3 11 12 21
"""


def test_the_example_prints_the_result_of_each_step(cluster, namespace):
    example = BINARY_DIRECTORY / "table_engine"
    result = run_deed(namespace, f"{namespace}.renamed", env=cluster.env, executable=example)
    output = result.stdout.decode()
    assert re.sub(r"block_number=\d+", "block_number=N", output) == EXPECTED_OUTPUT
    first, second, third = map(int, re.findall(r"block_number=(\d+)", output))
    assert first < second < third
