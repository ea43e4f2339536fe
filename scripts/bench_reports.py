"""Prints the reports of repeated runs of `deed bench` side by side."""

import json
from collections import defaultdict
from pathlib import Path

from processes import JsonObject

# Any of these fails a run.
FAILURE_FIELDS = ("violation_count", "unresolved_count", "error_count")
# The title of each column, and the format of one run's figures.
COLUMNS = {
    "Parts/s": "{parts_per_second:.0f}",
    "Publish p50/p99": "{publish_p50_ms:.0f}/{publish_p99_ms:.0f}",
    "p99 of the worst 5 s": "{publish_worst_window_p99_ms:.0f}",
    "Merge p50/p99": "{merge_p50_ms:.0f}/{merge_p99_ms:.0f}",
    "$ per million": "{dollars_per_million_parts_without_reads:.2f}",
    "Cores of the nodes": "{node_cores:.1f}",
    "Violations/unresolved/errors": "/".join(f"{{{name}}}" for name in FAILURE_FIELDS),
    "Generator kept up": "{is_valid}",
}


class ReportTable:
    def __init__(self, columns: dict[str, str], output_path: Path | None) -> None:
        """Each report is also appended to `output_path` as a JSON line."""
        self._columns, self._output_path = columns, output_path
        self._reports_by_case: defaultdict[str, list[JsonObject]] = defaultdict(list)
        self.has_failure = False

    def add_report(self, case: str, report: JsonObject) -> None:
        self.has_failure |= any(report[name] for name in FAILURE_FIELDS)
        self._reports_by_case[case].append(
            {name: float("nan") if value is None else value for name, value in report.items()}
        )
        if self._output_path:
            with self._output_path.open("a") as output:
                print(json.dumps({"case": case} | report), file=output)

    def format_markdown(self) -> str:
        """Each cell lists all runs, so that the worse ones stay visible."""
        rows = [["Case", *self._columns], ["---"] * (1 + len(self._columns))]
        for case, reports in self._reports_by_case.items():
            cells = [", ".join(map(cell.format_map, reports)) for cell in self._columns.values()]
            rows.append([case, *cells])
        return "\n".join(f"| {' | '.join(row)} |" for row in rows)
