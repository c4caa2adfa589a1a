"""Renews, narrows and withholds the short grants of some operators, and removes their issuers."""

import base64
import json
import subprocess
import threading
import time
from pathlib import Path

from .plan import NODES, SWITCHED_ROBOTS, Node, Plan
from .records import AppliedFault, Grant, Recorder

ISSUERS_PATH = Path("issuers.txt")
SPARE_ISSUER = "spare"  # A gateway applies an empty file only after 3 s.
RENEWAL_INTERVAL_S = 2
VALIDITY_S = 5
REMOVAL_DURATION_S = 3
ACTION_WEIGHTS = {"renew": 12, "narrow": 3, "demote": 1, "withhold": 2, "remove_issuer": 1}


def get_grant_path(node: Node) -> Path:
    return Path(f"{node.name}.jwt")


def replace_file(path: Path, text: str) -> None:
    draft_path = path.with_name(f"{path.name}.new")
    draft_path.write_text(text)
    draft_path.rename(path)


class GrantIssuer:
    """Each holder has an issuer of its own."""

    def __init__(self, binary: Path) -> None:
        self._binary = binary
        self._lock = threading.Lock()
        self._recorder = Recorder("issuer")
        self.holders = [node for node in NODES.values() if node.has_grant]
        self._keys = {name: self._run_command("keygen", "--issuer", f"{name}.pem")
                      for name in (SPARE_ISSUER, *(node.name for node in self.holders))}
        self._removed_issuers: set[str] = set()
        self._set_issuer(SPARE_ISSUER, is_trusted=True)
        for node in self.holders:
            self._write_grant(node, "driver", SWITCHED_ROBOTS)

    def follow_plan(self, plan: Plan, node: Node) -> None:
        generator = plan.make_generator("grants", node.name)
        while time.time() < plan.traffic_end_time:
            action = generator.choices(list(ACTION_WEIGHTS), list(ACTION_WEIGHTS.values()))[0]
            action = "renew" if plan.is_constant_phase(time.time()) else action
            robots = generator.sample(SWITCHED_ROBOTS, generator.randint(1, 2))
            self._write_grant(node, "observer" if action == "demote" else "driver",
                              tuple(robots) if action == "narrow" else SWITCHED_ROBOTS)
            if action == "remove_issuer":
                start_time = time.time()
                self._set_issuer(node.name, is_trusted=False)
                time.sleep(REMOVAL_DURATION_S)
                self._set_issuer(node.name, is_trusted=True)
                self._write_record(
                    AppliedFault(node.name, "REMOVE_ISSUER", start_time, time.time()))
            elif action == "withhold":
                time.sleep(VALIDITY_S + generator.uniform(0, 2))
            else:
                time.sleep(RENEWAL_INTERVAL_S)

    def _write_grant(self, node: Node, role: str, robots: tuple[str, ...]) -> None:
        token = self._run_command(
            "grant", f"--issuer-key={node.name}.pem", f"--name={node.name}", f"--role={role}",
            f"--public-key={node.read_public_key()}", f"--robots={','.join(robots)}",
            f"--valid-for={VALIDITY_S}s")
        claims = json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))
        self._write_record(Grant(node.name, role, list(robots), time.time(), claims["exp"]))
        replace_file(get_grant_path(node), token)

    def _set_issuer(self, name: str, is_trusted: bool) -> None:
        with self._lock:
            (self._removed_issuers.discard if is_trusted else self._removed_issuers.add)(name)
            replace_file(ISSUERS_PATH, "".join(
                f"{issuer} {key}\n" for issuer, key in self._keys.items()
                if issuer not in self._removed_issuers))

    def _write_record(self, record: AppliedFault | Grant) -> None:
        with self._lock:
            self._recorder.write_record(record)

    def _run_command(self, *arguments: str) -> str:
        return subprocess.check_output([self._binary, *arguments], text=True).strip()
