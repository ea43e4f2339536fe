"""A table of parts with many files, for the scripts about memory-limit."""

from _deployment import build_tar

PART_NAMES = [f"part_{index:03}" for index in range(400)]
FILES_PER_PART = 2000


def store_wide_parts(connection):
    """Publishes PART_NAMES in the namespace `table`."""
    archive = build_tar(
        {f"column_{index:05}_{'x' * 60}": b"%d" % index for index in range(FILES_PER_PART)}
    )
    for name in PART_NAMES:
        status, outcome = connection.send_json("PUT", f"/v1/namespaces/table/parts/{name}", archive)
        assert status == 200, outcome
