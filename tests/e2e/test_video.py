"""H.264 over RTP between unmodified ffmpeg processes while a path dies."""

import re
import subprocess


def test_path_death_damages_fewer_frames_than_with_plain_udp(fleet, repository_root, monkeypatch):
    monkeypatch.setenv("MPDGRAM_BINARY", str(fleet.binary))
    script = repository_root / "examples" / "video" / "compare.sh"
    first_port = fleet.allocate_address().rsplit(":", 1)[1]

    output = subprocess.check_output([script, fleet.directory / "video", first_port], text=True)

    damaged_counts = dict(re.findall(r"(\w+): (\d+) of 300 frames", output))
    # The 4 s outage covers 120 frames, and the damage lasts until the next keyframe.
    assert 110 <= int(damaged_counts["plain"]) <= 210
    assert int(damaged_counts["mpdgram"]) <= int(damaged_counts["plain"]) / 2
