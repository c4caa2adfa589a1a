"""Runs mpdgram processes for a benchmark."""

import contextlib
import os
import socket
import subprocess
import tempfile
from pathlib import Path


class ProcessGroup(contextlib.ExitStack):
    """A temporary directory and the processes in it, which all end with the `with` block."""

    def __init__(self, binary: Path) -> None:
        super().__init__()
        self.binary = binary
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        # A loopback address per process lets concurrent runs use the same ports.
        self.host = socket.inet_ntoa((0x7FC00000 + os.getpid()).to_bytes(4, "big"))

    def create_key(self, file_name: str) -> str:
        command = [str(self.binary), "keygen", file_name]
        return subprocess.check_output(command, cwd=self.directory, text=True).strip()

    def start_process(self, *arguments: str) -> "subprocess.Popen[str]":
        with open(self.directory / "stderr.log", "a") as log:
            process = self.enter_context(subprocess.Popen(
                [str(self.binary), *arguments],
                cwd=self.directory, stdout=subprocess.PIPE, stderr=log, text=True))
        self.callback(process.kill)
        return process

    def read_log(self) -> str:
        return (self.directory / "stderr.log").read_text()
