"""Runs the tests of bindings/web and of the page that need no browser, in Node.js."""

import subprocess
from pathlib import Path

import pytest


@pytest.mark.parametrize("path", sorted(Path(__file__).parent.glob("*.test.mjs")),
                         ids=lambda path: path.name)
def test_library(path: Path) -> None:
    result = subprocess.run(["node", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
