"""Renames and exchanges tables while clients insert into their namespaces."""

import asyncio
import random

from api_client import get_path
from operation_ids import generate_aligned_id

TABLE_COUNT = 2
WRITER_COUNT = 3
IDENTITY_PREFIX = "table/"
# Enough for the tables to have catalog runs if `catalog-limit` is small.
PADDING = {"padding": "x" * 2000}


class TransferredTables:
    """One client moves the tables, so their layouts are numbered. No name is bound twice."""

    def __init__(self, recorder):
        self.recorder = recorder
        self.namespaces = [f"transfer{index}" for index in range(TABLE_COUNT + 1)]
        # The table in each namespace, or None if that is deleted. A part names each table.
        self.layouts = [
            dict(zip(self.namespaces, [*map(str, range(TABLE_COUNT)), None], strict=True))
        ]
        self.confirmed_index = 0
        self.possible_tables, self.sequences, self.refused_names = {}, {}, set()  # By part name.
        self.versions = {}  # The name of each namespace and version.

    async def commit(self, *mutations):
        home = min(
            entry.get(field, "~") for entry in mutations for field in ("namespace", "to_namespace")
        )
        headers = {"Idempotency-Key": generate_aligned_id(home, "")}
        return await self.recorder.send_until_answered(
            "POST", "/v1/transactions", {"mutations": mutations}, headers
        )

    def get_tables_since(self, start_index, namespace):
        return {layout[namespace] for layout in self.layouts[start_index:]}

    def record_part(self, part, tables):
        name = part["name"]
        self.possible_tables[name] = self.possible_tables.get(name, tables) & tables - {None}
        if not self.possible_tables[name] or name in self.refused_names:
            self.recorder.report_violation("ENG5", "a part is in the wrong table", part, tables)
        if self.sequences.setdefault(name, part["sequence"]) != part["sequence"]:
            self.recorder.report_violation("ENG5", "a sequence has changed", part)

    async def transfer_tables(self):
        layout = self.layouts[-1]
        source = random.choice([name for name in self.namespaces if layout[name]])
        target = random.choice([name for name in self.namespaces if name != source])
        mutation_type = "exchange_namespaces" if layout[target] else "rename_namespace"
        self.layouts.append(layout | {source: layout[target], target: layout[source]})
        reply = await self.commit(
            {"type": mutation_type, "namespace": source, "to_namespace": target}
        )
        self.recorder.counts[f"engine {mutation_type}"] += 1
        if reply.status != 200:
            self.recorder.report_violation("ENG5", "a rename or an exchange failed", reply)
        self.confirmed_index = len(self.layouts) - 1

    async def insert_part(self):
        start_index, namespace = self.confirmed_index, random.choice(self.namespaces)
        name = str(next(self.recorder.serial))
        put = {"type": "put", "name": name, "empty": True, "attributes": PADDING}
        reply = await self.commit(put | {"namespace": namespace})
        tables = self.get_tables_since(start_index, namespace)
        if reply.status == 200:
            self.record_part(reply.json["parts"][0], tables)
            return
        self.refused_names.add(name)
        if reply.status != 412 or None not in tables or name in self.possible_tables:
            self.recorder.report_violation("ENG5", "an insert was refused without a cause", reply)

    async def list_parts(self, namespace, is_required=False):
        """Returns the listed names."""
        start_index, possible_tables = self.confirmed_index, dict(self.possible_tables)
        listing = await self.recorder.list_parts(namespace, limit=500, is_required=is_required)
        if not listing:
            return set()
        parts = listing[1]
        self.recorder.counts["engine listings of renamed tables"] += 1
        identities = [name for name in parts if name.startswith(IDENTITY_PREFIX)]
        table = identities[0].removeprefix(IDENTITY_PREFIX) if identities else None
        if table not in self.get_tables_since(start_index, namespace):
            self.recorder.report_violation(
                "ENG5", "a listing has the wrong table", namespace, table
            )
        for part in parts.values():
            self.record_part(part, {table})
            if self.versions.setdefault((namespace, part["version"]), part["name"]) != part["name"]:
                self.recorder.report_violation("ENG5", "a version was reused", namespace, part)
        expected_names = {name for name, tables in possible_tables.items() if tables == {table}}
        if lost_names := expected_names - parts.keys():
            self.recorder.report_violation("ENG5", "a table lacks parts", namespace, lost_names)
        return set(parts)

    async def read_namespace(self):
        namespace = random.choice(self.namespaces)
        await self.list_parts(namespace)
        start_index = self.confirmed_index
        reply = await self.recorder.send_until_answered("GET", get_path(namespace, "properties"))
        table = reply.json.get("attributes", {}).get("table")
        if table not in self.get_tables_since(start_index, namespace):
            self.recorder.report_violation("ENG5", "the properties are of another table", reply)

    async def repeat_call(self, call, max_delay_s):
        while self.recorder.is_running():
            await call()
            await self.recorder.sleep_within_run(random.uniform(0, max_delay_s))

    async def run_clients(self):
        while not self.recorder.should_use_new_call(1):
            if not self.recorder.is_running():
                return
            await asyncio.sleep(0.5)
        for namespace, table in self.layouts[0].items():
            mutations = [
                {"type": "set_properties", "attributes": {"table": table}},
                {"type": "put", "name": f"{IDENTITY_PREFIX}{table}", "empty": True},
            ]
            mutations = mutations if table else [{"type": "delete_namespace"}]
            await self.commit(*(entry | {"namespace": namespace} for entry in mutations))
        await asyncio.gather(
            self.repeat_call(self.transfer_tables, 6),
            *(self.repeat_call(self.insert_part, 0.2) for _ in range(WRITER_COUNT)),
            self.repeat_call(self.read_namespace, 1),
        )
        listings = [await self.list_parts(name, is_required=True) for name in self.namespaces]
        if lost_names := self.possible_tables.keys() - set().union(*listings):
            self.recorder.report_violation("ENG5", "no table has these parts", lost_names)
