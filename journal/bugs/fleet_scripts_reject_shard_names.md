# The fleet's scripts failed on the name of a shard

**Symptom.** A fleet run reported a `ValueError` and omitted its event if an affected node led a shard, such as `ref.shared#13`.

**Cause.** `parse_table_index` in `bench/fleet/fleet_node.py` knew only the names of whole tables. The tests' rate never split one.

**Fix.** It removes the shard number first. `test_killed_leader_of_a_split_table` in `tests/fleet/test_fleet.py` covers it. All twelve events
also ran once with `run_local.py` on six nodes, with zonal logs and a split table, without an error or a violation.
