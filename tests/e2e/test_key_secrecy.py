"""A private key's text appears in no message."""

import pytest


@pytest.mark.parametrize("option", ["--key", "--gateway", "--config", "--path", "--unknown"])
def test_error_does_not_contain_private_key(fleet, option):
    key = fleet.create_key("robot")
    options = {"--key": key.path, "--state-dir": fleet.directory / "state", "--path": "name=a",
               "--gateway": f"{key.public_key}@127.0.0.1:7000", option: key.path.read_text()}
    result = fleet.run_command("robot", "--check", *sum(options.items(), ()))
    assert result.returncode == 2
    assert key.path.read_text().split(":")[1][:20] not in result.stderr
