import os
import subprocess
import sys


def test_loopback_example_echoes_after_its_path_failure(pytestconfig):
    output = subprocess.check_output(
        [sys.executable, "-X", "dev", "examples/python/loopback_echo.py"],
        cwd=pytestconfig.rootpath,
        env=os.environ | {"PYTHONPATH": "bindings/python/src"},
        stderr=subprocess.STDOUT,
        text=True,
    )
    lines = output.splitlines()
    assert len(lines) == 10, output
    assert any("echoed" in line for line in lines[5:]), output
