"""The endpoints, flows and ports of a run. Every host derives them from the same two files."""

import enum
import socket
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

Address = tuple[str, int]
Table = dict[str, Any]

DEADLINE_S = 0.150
WARMUP_S = 2
TRAFFIC_KEYS = {"name", "direction", "priority", "rate_pps", "size_bytes", "burst", "robots"}


class Role(enum.IntEnum):
    GATEWAY = 0
    ROBOT = 1
    OPERATOR = 2


class Endpoint(NamedTuple):
    """A daemon with its application. An operator has the number of its robot."""

    role: Role
    number: int

    def get_name(self) -> str:
        return f"{self.role.name.lower()}-{self.number}"


class Host(NamedTuple):
    name: str
    roles: frozenset[Role]


@dataclass(frozen=True)
class Flow:
    """A [[traffic]] table. Operators send the flows with `is_command`, and robots the others."""

    channel: int
    name: str
    is_command: bool
    priority: str
    rate_pps: float
    size_bytes: int
    burst_bounds: tuple[int, int]
    robots: range

    def get_batch_interval_s(self) -> float:
        return sum(self.burst_bounds) / 2 / self.rate_pps


class Plan:
    def __init__(self, scenario_path: Path, hosts_path: Path) -> None:
        scenario = tomllib.loads(scenario_path.read_text(encoding="utf-8-sig"))
        self.scenario_path = scenario_path.resolve()
        self.hosts = load_hosts(hosts_path)
        self.duration_s: float = scenario["duration_s"]
        self.robot_count: int = scenario.get("robots", 1)
        self.gateway_count: int = scenario.get("gateways", 1)
        self.driven_robots = sorted({robot for group in scenario.get("group", [])
                                     if group.get("driven") for robot in self.get_robots(group)})
        self.flows = [self._make_flow(channel, table)
                      for channel, table in enumerate(scenario["traffic"], start=1)]
        self.gateway_events: list[Table] = [
            event for event in scenario.get("event", []) if "gateway" in event]
        self.path_events: list[Table] = [
            event for event in scenario.get("event", []) if "path" in event]
        if "bottleneck" in scenario:
            raise ValueError(f"{scenario_path}: hosts cannot share a [[bottleneck]], because each "
                             "emulates the links of its own robots")

    def list_endpoints(self, role: Role) -> list[Endpoint]:
        numbers = {Role.GATEWAY: range(self.gateway_count), Role.ROBOT: range(self.robot_count),
                   Role.OPERATOR: self.driven_robots}[role]
        return [Endpoint(role, number) for number in numbers]

    def list_local_endpoints(self, role: Role, host_index: int) -> list[Endpoint]:
        return [endpoint for endpoint in self.list_endpoints(role)
                if self.get_host_index(endpoint) == host_index]

    def get_host_index(self, endpoint: Endpoint) -> int:
        indices = [index for index, host in enumerate(self.hosts) if endpoint.role in host.roles]
        return indices[endpoint.number % len(indices)]

    def resolve_host(self, host_index: int) -> str:
        return socket.gethostbyname(self.hosts[host_index].name)

    def list_sent_flows(self, endpoint: Endpoint) -> list[Flow]:
        return [flow for flow in self.flows
                if endpoint.role == (Role.OPERATOR if flow.is_command else Role.ROBOT)
                and endpoint.number in flow.robots]

    def list_received_flows(self, endpoint: Endpoint) -> list[Flow]:
        return [flow for flow in self.flows if flow.is_command == (endpoint.role == Role.ROBOT)
                and (endpoint.role == Role.GATEWAY or endpoint.number in flow.robots)]

    def get_robots(self, table: Table) -> range:
        return range(*table.get("robots", [0, self.robot_count]))

    def _make_flow(self, channel: int, table: Table) -> Flow:
        name = table.get("name", f"traffic-{channel - 1}")
        if unsupported_keys := table.keys() - TRAFFIC_KEYS:
            raise ValueError(f"traffic {name}: unsupported keys {sorted(unsupported_keys)}")
        burst, size_bytes = table.get("burst", 1), table.get("size_bytes", 1200)
        if not isinstance(size_bytes, int):
            raise ValueError(f"traffic {name}: size_bytes must be one integer, not {size_bytes}")
        flow = Flow(channel, name, table.get("direction") == "down",
                    table.get("priority", "normal"), table.get("rate_pps", 200), size_bytes,
                    (burst, burst) if isinstance(burst, int) else (burst[0], burst[1]),
                    self.get_robots(table))
        if flow.is_command and not set(flow.robots) <= set(self.driven_robots):
            raise ValueError(f"traffic {name}: only driven robots have an operator to send it")
        return flow


def load_hosts(path: Path) -> list[Host]:
    hosts = []
    for line in path.read_text(encoding="utf-8-sig").splitlines():
        if words := line.partition("#")[0].replace(",", " ").split():
            if len(words) < 2 or not {word.upper() for word in words[1:]} <= set(Role.__members__):
                raise ValueError(f"{path}: expected HOST ROLE[,ROLE...] with the roles gateway, "
                                 f"robot and operator, but found {line!r}")
            hosts.append(Host(words[0], frozenset(Role[word.upper()] for word in words[1:])))
    for role in Role:
        if not any(role in host.roles for host in hosts):
            raise ValueError(f"{path}: no host has the role {role.name.lower()}")
    return hosts
