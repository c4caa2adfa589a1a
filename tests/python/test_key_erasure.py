"""A private key's text does not stay in the memory of a process that has loaded it."""

import os
import subprocess
import sys
from pathlib import Path

import mpdgram

PROGRAM = """
import os, sys, mpdgram
mpdgram.PrivateKey.load(sys.argv[1])
os.write(1, b"loaded")
os.read(0, 1)
"""


def test_loaded_key_leaves_no_text_in_memory(tmp_path):
    key_path = tmp_path / "key"
    mpdgram.PrivateKey.generate().save(key_path)
    secret = key_path.read_bytes().strip().split(b":")[1]
    environment = os.environ | {"PYTHONPATH": str(Path(mpdgram.__file__).parents[1])}
    with subprocess.Popen([sys.executable, "-c", PROGRAM, key_path], env=environment,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.read(6) == b"loaded"
        copy_counts = {}
        with open(f"/proc/{process.pid}/mem", "rb", buffering=0) as memory:
            for line in Path(f"/proc/{process.pid}/maps").read_text().splitlines():
                addresses, *_, name = line.split()
                if name in ("[stack]", "[heap]"):
                    start, end = (int(address, 16) for address in addresses.split("-"))
                    copy_counts[name] = os.pread(memory.fileno(), end - start, start).count(secret)
    assert copy_counts == {"[stack]": 0, "[heap]": 0}
