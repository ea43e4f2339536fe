"""Owners of so many parts that their leaders keep flushing and compacting runs."""

import random

from api_client import get_size
from owners import Owner, TableOwner

MAX_BATCH_SIZE = 1000


class BulkOwner(Owner):
    def generate_name(self):
        """Random names make the ranges of all runs overlap."""
        stem = f"{random.choice('abc')}/{random.randrange(1000)}"
        return f"{self.prefix}{stem}_{next(self.recorder.serial)}"

    def generate_clones(self, parts, count):
        samples = random.sample(list(parts), min(len(parts), 8))
        samples.sort(key=lambda name: sum(map(get_size, parts[name].files.values())))
        padding_bytes = self.recorder.options.bulk_attribute_bytes // 2
        return [
            {
                "type": "clone",
                "name": random.choice(samples[:4]),
                "to_name": self.generate_name(),
                "attributes": {"pad": random.randbytes(padding_bytes).hex()},
            }
            for _ in range(count)
        ]

    def generate_changes(self, parts, count):
        """Removes, renames and overwrites parts, and binds some of the freed names again."""
        source, *names = random.sample(list(parts), min(len(parts), count + 1))
        mutations = []
        for name in names:
            condition = {"name": name, "if_version": parts[name].version}
            remove = condition | {"type": "remove"}
            rename = condition | {"type": "rename", "to_name": self.generate_name()}
            clone = {"type": "clone", "name": source, "to_name": name}
            mutations += random.choice(
                [[remove], [remove], [rename], [rename, clone], [clone | {"overwrite": True}]]
            )
        return mutations

    async def change_many_parts(self):
        namespace, part_count = self.namespaces[0], self.recorder.options.bulk_parts
        if not (parts := self.get_parts(namespace)):
            return
        generate = self.generate_clones if len(parts) < part_count else self.generate_changes
        mutations = generate(parts, random.randint(1, min(MAX_BATCH_SIZE, part_count // 3)))
        await self.commit_checked([mutation | {"namespace": namespace} for mutation in mutations])

    def get_actions(self):
        return super().get_actions() | {self.change_many_parts: 40, self.drop_and_undo: 0.3}


class BulkTableOwner(BulkOwner, TableOwner):
    def get_actions(self):
        return super().get_actions() | {self.commit_bulk_transaction: 1, self.wait_for_join: 0.7}
