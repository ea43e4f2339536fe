# DuckDB could not read a table that was restored under another name

The properties of a table hold its name, to keep the case of its letters. A restore copies them unchanged, so the extension looked for the copy's parts in
the source's namespace, and failed with `map::at`. Had the transaction also opened the source, it would have read the source's parts.

The stored name now counts only if it matches the namespace. `test_dropped_table_can_be_restored_under_another_name` has the case.
