"""An operator whose disk fails."""

import os

import pytest

from takeover import Takeover, send_command


@pytest.mark.parametrize("fault", ["unwritable", "stalled"])
def test_takeover_does_not_need_the_directory_of_a_link(fleet, fault):
    takeover = Takeover(fleet, 1)
    link_directory = fleet.directory / "alice.state/gateway-0"
    link_directory.parent.mkdir()
    if fault == "unwritable":
        link_directory.touch()
    else:
        link_directory.mkdir()
        os.mkfifo(link_directory / "epoch.new")
    send_command(takeover.start_operator("alice"), takeover.link, b"drive")
