"""Selects the build of each process, so that a run can mix versions and change them at restarts."""

import argparse
from dataclasses import dataclass
from pathlib import Path

from .plan import Node, Role

CLIENT_ROLE = "client"
ROLE_NAMES = [*(role.value for role in Role), CLIENT_ROLE]


def parse_role_builds(text: str) -> tuple[str, list[Path]]:
    role, _, directories = text.partition("=")
    if role not in ROLE_NAMES or not directories:
        raise argparse.ArgumentTypeError(
            f"expected ROLE=DIRECTORY[,DIRECTORY...] with a ROLE among {ROLE_NAMES}, got {text!r}")
    return role, [Path(directory).resolve() for directory in directories.split(",")]


@dataclass(frozen=True)
class Builds:
    """A build directory contains mpdgram and its libraries."""

    default_directory: Path
    directories_by_role: dict[str, list[Path]]

    def get_endpoint_directory(self, node: Node, start_count: int) -> Path:
        """Neighboring nodes start with different builds, and each restart takes the next one."""
        return self._get_directory(node.role.value, node.index + start_count)

    def get_application_directory(self, node: Node, start_count: int) -> Path:
        """With the same directories for both roles, a client first differs from its daemon."""
        return self._get_directory(CLIENT_ROLE, node.index + start_count + 1)

    def _get_directory(self, role: str, index: int) -> Path:
        directories = self.directories_by_role.get(role, [self.default_directory])
        return directories[index % len(directories)]
