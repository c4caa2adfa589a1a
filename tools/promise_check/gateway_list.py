"""The signed list of the gateways that the drivable robots and their operators use."""

import subprocess
import threading
from pathlib import Path

from .plan import LEASED_ROBOT, NODES, Node, format_address, list_gateways

LIST_PATH = Path("gateways.txt")
AUTHORITY_PATH = Path("authority.txt")  # The public key.


class GatewayList:
    def __init__(self, binary: Path) -> None:
        self._binary = binary
        self._lock = threading.Lock()
        self._version = 0
        AUTHORITY_PATH.write_text(subprocess.check_output(
            [binary, "keygen", "--authority", "authority.key"], text=True).strip())
        self.publish_list(None)

    def publish_list(self, revoked_gateway: Node | None) -> None:
        """Reinstate every gateway but `revoked_gateway`."""
        with self._lock:
            self._version += 1
            lines = [f"version {self._version}\n"]
            for gateway in list_gateways(NODES[LEASED_ROBOT]):
                key, address = gateway.read_public_key(), gateway.get_listen_address()
                lines.append(f"revoked {key}\n" if gateway == revoked_gateway
                             else f"{key}@{format_address(address)} zone={gateway.zone}\n")
            draft_path = LIST_PATH.with_suffix(".new")
            draft_path.write_text("".join(lines))
            subprocess.run([self._binary, "sign", "--key=authority.key", draft_path], check=True,
                           stdout=subprocess.DEVNULL)
            draft_path.rename(LIST_PATH)
