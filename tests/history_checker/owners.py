"""Clients that are the only writers of a prefix or of whole namespaces."""

import random
import time

from api_client import (
    get_size,
)
from catalog_model import apply_mutations
from gateway_checks import GatewayChecks
from restore_checks import RestoreChecks
from subscribers import start_subscriber


class Owner(RestoreChecks, GatewayChecks):
    def get_actions(self):
        return {
            self.restore_at_time: 1,
            self.read_through_gateway: 3,
            self.commit_random_transaction: 60,
            self.write_through_gateway: 6 * (self.recorder.options.receipt_retention > 700),
            self.check_listing: 1.5,
            self.check_delimiter: 0.4,
            self.check_reads: 10,
            self.open_view: 0.5,
            self.restore_before_operation: 0.5,
            self.drop_and_undo: 0.6,
            self.take_snapshot: 0.15,
            self.check_old_revision: 1,
            self.check_feed_catch_up: 1,
            self.check_log: 0.3,
        }

    async def run_client(self):
        recorder, actions = self.recorder, self.get_actions()
        weights = [
            weight
            * (
                4
                if self.idle_s and weight < 2
                else recorder.options.rare_factor
                if weight < 2
                else 1
            )
            for weight in actions.values()
        ]
        while recorder.is_running():
            await random.choices(list(actions), weights)[0]()
            await recorder.wait_between_calls(self.delay_s)
            if self.idle_s and random.random() < 0.12:
                await recorder.sleep_within_run(random.uniform(0.8, 1.5) * self.idle_s)
        recorder.final_states.append((self.prefix, self.namespaces, self.state))


class TableOwner(Owner):
    """The only writer of whole namespaces, so it can drop them and take snapshots into them."""

    async def create_namespaces(self):
        recorder, serial = self.recorder, next(self.recorder.serial)
        self.prefix, self.namespaces = (
            "",
            random.sample([f"table{serial}{suffix}" for suffix in "abc"], 3),
        )
        while not await self.commit_checked(
            [
                {
                    "type": "put",
                    "namespace": name,
                    "name": "a/0",
                    "files": recorder.generate_files(),
                }
                for name in self.namespaces
            ]
        ):
            pass
        recorder.read_namespaces += self.namespaces[:2]
        start_subscriber(recorder, self.namespaces[0], None, random.choice([0.05, 1, 3]))

    def generate_name(self):
        return (
            f"{random.choice('abc')}/"
            + random.choice(["", "", "\x01", "\u00e9/", "\U0010ffff", " "])
            + str(random.randrange(3000))
        )

    async def commit_bulk_transaction(self):
        source, target, other = random.sample(self.namespaces, 3)

        def build_drop(name):
            return {"type": "drop", "namespace": name, "permanent": random.random() < 0.3}

        def build_snapshot(first, second):
            return {
                "type": "snapshot",
                "namespace": first,
                "to_namespace": second,
            }

        mutations = random.choice(
            [
                [build_drop(target), build_snapshot(source, target)],
                [build_drop(target), build_snapshot(source, target), build_drop(source)],
                [build_snapshot(source, target)],
                [
                    build_drop(other),
                    build_snapshot(source, other),
                    build_drop(source),
                    build_snapshot(target, source),
                    build_drop(target),
                    build_snapshot(other, target),
                ],
                [
                    build_drop(target),
                    build_drop(other),
                    build_snapshot(source, target),
                    build_snapshot(target, other),
                ],
                [build_drop(source), build_drop(target)],
                [build_drop(source) | {"prefix": "a/"}, build_drop(source) | {"prefix": "b/"}],
            ]
        )
        for _ in range(random.choice([0, 0, 1, 3])):
            index = random.randint(0, len(mutations))
            mutations.insert(
                index,
                self.generate_mutation(
                    apply_mutations(self.state, mutations[:index])[0] or self.state
                ),
            )
        old_state = self.state
        if record := await self.commit_checked(mutations):
            for index, mutation in enumerate(mutations):
                namespace, prefix = mutation["namespace"], mutation.get("prefix") or ""
                if (
                    mutation["type"] == "drop"
                    and not mutation["permanent"]
                    and self.get_parts(
                        namespace, prefix, apply_mutations(old_state, mutations[:index])[0]
                    )
                ):
                    self.recorder.start_check(
                        self.restore_later(
                            record, namespace, prefix, self.get_parts(namespace, prefix, old_state)
                        )
                    )
                    break

    async def exchange_tables(self):
        """Uses either one exchange or three renames."""
        if not self.recorder.should_use_new_call(1):
            return
        first, second = random.sample(self.namespaces, 2)
        spare = f"{first}_spare"
        kind, pairs = random.choice(
            [
                ("exchange_namespaces", [(first, second)]),
                ("rename_namespace", [(first, spare), (second, first), (spare, second)]),
            ]
        )
        end_times = self.recorder.transfer_end_times
        end_times[first] = end_times[second] = float("inf")
        await self.commit_checked(
            [
                {"type": kind, "namespace": source, "to_namespace": target}
                for source, target in pairs
            ]
        )
        end_times[first] = end_times[second] = time.time()

    async def restore_later(self, record, namespace, prefix, expected):
        recorder = self.recorder
        await recorder.sleep_within_run(
            min(random.uniform(0, recorder.options.undo_period * 0.8), 40), overrun_s=2
        )
        await self.restore_copy(
            namespace,
            {"before": record["id"]},
            prefix,
            expected,
            record["start"] + recorder.options.undo_period,
        )

    async def add_large_manifests(self):
        namespace = random.choice(self.namespaces)
        if 0 < len(parts := self.get_parts(namespace)) < 100:
            source = min(parts, key=lambda name: sum(map(get_size, parts[name].files.values())))
            await self.commit_checked(
                [
                    {
                        "type": "clone",
                        "namespace": namespace,
                        "name": source,
                        "to_name": name,
                        "overwrite": True,
                        "attributes": {"pad": "x" * 15000},
                    }
                    for name in {self.generate_name() for _ in range(30)} - {source}
                ]
            )

    async def wait_for_join(self):
        await self.recorder.sleep_within_run(random.uniform(0.5, 4))

    def get_actions(self):
        return super().get_actions() | {
            self.commit_bulk_transaction: 4,
            self.exchange_tables: self.recorder.options.exchange_weight,
            self.add_large_manifests: 2,
            self.wait_for_join: 2,
            self.drop_and_undo: 2,
            self.restore_at_time: 4,
            self.restore_before_operation: 2,
            self.open_view: 2,
            self.take_snapshot: 0,
        }

    async def run_client(self):
        await self.create_namespaces()
        await super().run_client()
