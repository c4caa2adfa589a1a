"""The key files, and the settings of the daemons."""

import json
import subprocess
from pathlib import Path

from .gateway_list import AUTHORITY_PATH, LIST_PATH
from .grant_issuer import ISSUERS_PATH, get_grant_path
from .plan import (CHANNELS, COMMAND_CHANNEL_OFFSET, EXEMPT_CHANNEL, NODES, PATH_COUNT,
                   ApplicationKind, Node, Role, format_address, list_gateways, list_nodes)

WORKER_COUNTS = {"gateway-2": 1, "gateway-3": 2, "gateway-4": 8}


def create_keys(binary: Path) -> None:
    for name, node in NODES.items():  # A page has an Ed25519 key, as an issuer does.
        public_key = subprocess.check_output(
            [binary, "keygen", *["--issuer"] * node.is_page, f"{name}.key"], text=True)
        Path(f"{name}.pub").write_text(public_key.strip())
    for role in (Role.ROBOT, Role.OPERATOR):
        Path(f"{role.value}s.txt").write_text(
            "".join(format_peer_line(node) for node in list_nodes(role) if not node.has_grant))


def format_peer_line(node: Node) -> str:
    return f"{node.name} {node.read_public_key()} {node.permission.value}\n"


def make_console_arguments(node: Node) -> list[str]:
    """A console has one path, so it takes the addresses of that path's relay for the gateways'."""
    return ["console", f"--state-dir=state/{node.name}", f"--issuers={ISSUERS_PATH}",
            f"--listen={format_address(node.get_listen_address())}", "--workers=2",
            f"--command-channel-offset={COMMAND_CHANNEL_OFFSET}",
            *(f"--gateway={gateway.read_public_key()}@"
              f"{format_address(node.get_relay_address(gateway, 0))}"
              for gateway in list_gateways(node))]


def make_daemon_arguments(node: Node, kind: ApplicationKind) -> list[str]:
    if node.is_page:
        return make_console_arguments(node)
    arguments = [node.role.value, f"--key={node.name}.key", f"--state-dir=state/{node.name}"]
    for channel_id, channel in CHANNELS.items() if node.has_udp_channels() else ():
        setting = (f"--channel=id={channel_id},header=true,priority={channel.priority},"
                   f"lifetime_ms={round(channel.lifetime_s * 1000)},"
                   f"forward={format_address(node.get_application_address())}")
        if node.role != Role.GATEWAY:
            setting += f",listen={format_address(node.get_channel_address(channel_id))}"
        if kind != ApplicationKind.PLAIN_SOCKET:
            setting += ",receipts=true"
        arguments.append(setting)
    if node.role == Role.GATEWAY or node.has_takeovers():
        arguments.append(f"--authority={AUTHORITY_PATH.read_text()}")
    if node.role == Role.GATEWAY:
        return [*arguments, f"--listen={format_address(node.get_listen_address())}",
                "--robots=robots.txt", "--operators=operators.txt", f"--gateways={LIST_PATH}",
                f"--issuers={ISSUERS_PATH}", f"--workers={WORKER_COUNTS[node.name]}"]
    if node.has_grant:
        arguments.append(f"--grant={get_grant_path(node)}")
    if node.profile:
        arguments.append(f"--profile={node.profile}")
    if node.is_long_lived():
        arguments.append(f"--command-channel-offset={COMMAND_CHANNEL_OFFSET}")
    if node.robot_argument:
        arguments[1:1] = [node.robot_argument, "--timeout-s=86400"]
    return [*arguments, f"--config={write_path_config(node)}"]


def write_path_config(node: Node) -> Path:
    gateways = list_gateways(node)
    addresses = [f"{gateway.read_public_key()}@{format_address(gateway.get_listen_address())}"
                 for gateway in gateways]
    text = f"gateway = {json.dumps(addresses)}\n"
    if node.is_drivable:
        text += f"lease_exempt_channel = [{EXEMPT_CHANNEL}]\n"
    for index in range(PATH_COUNT):
        relays = [format_address(node.get_relay_address(gateway, index)) for gateway in gateways]
        text += f'[[path]]\nname = "path-{index}"\nvia = {json.dumps(relays)}\n'
    path = Path(f"{node.name}.toml")
    path.write_text(text)
    return path
