"""Which host runs which nodes, and on which ports."""

from dataclasses import dataclass

# Offsets from a host's first port.
EMULATOR_PORT_OFFSET = 0
PHASE_PORT_OFFSET = 1
FIRST_NODE_PORT_OFFSET = 2


@dataclass(frozen=True)
class Host:
    address: str
    first_port: int
    first_node: int
    node_count: int

    @property
    def emulator_port(self) -> int:
        return self.first_port + EMULATOR_PORT_OFFSET

    @property
    def phase_port(self) -> int:
        return self.first_port + PHASE_PORT_OFFSET

    @property
    def node_indexes(self) -> range:
        return range(self.first_node, self.first_node + self.node_count)

    def get_api_port(self, node_index: int) -> int:
        """Returns the node's API port. The next port is its peer port."""
        return self.first_port + FIRST_NODE_PORT_OFFSET + 2 * (node_index - self.first_node)

    def get_url(self, port: int) -> str:
        return f"http://{self.address}:{port}"

    def get_node_urls(self) -> list[str]:
        return [self.get_url(self.get_api_port(index)) for index in self.node_indexes]


def create_layout(
    addresses: list[str], node_count: int, first_port: int, first_host_node_count: int | None
) -> list[Host]:
    """Spreads the nodes evenly. Ports differ between hosts, so an address may be repeated."""
    counts = [] if first_host_node_count is None else [first_host_node_count]
    for remaining_host_count in range(len(addresses) - len(counts), 0, -1):
        counts.append((node_count - sum(counts)) // remaining_host_count)
    if min(counts) < 1 or sum(counts) != node_count:
        raise ValueError(f"cannot give each of {len(addresses)} hosts one of {node_count} nodes")
    hosts: list[Host] = []
    for index, (address, count) in enumerate(zip(addresses, counts, strict=True)):
        first_node = sum(counts[:index])
        port = first_port + index * FIRST_NODE_PORT_OFFSET + 2 * first_node
        hosts.append(Host(address, port, first_node, count))
    return hosts
