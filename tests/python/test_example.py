import os
import re
import subprocess
import sys


def test_loopback_example_echoes_after_its_path_failure(pytestconfig, real_time):
    output = subprocess.check_output(
        [sys.executable, "-X", "dev", "examples/python/loopback_echo.py"],
        cwd=pytestconfig.rootpath,
        env=os.environ | {"PYTHONPATH": "bindings/python/src"},
        stderr=subprocess.STDOUT,
        text=True,
    )
    # In development mode, asyncio also reports a callback during which the host has stalled.
    lines = [line for line in output.splitlines()
             if not re.fullmatch(r"Executing <.*> took [\d.]+ seconds", line)]
    real_time.check_count(len(output.splitlines()) - len(lines), 0, "blocking callbacks")
    assert len(lines) == 10, output
    assert any("echoed" in line for line in lines[5:]), output
