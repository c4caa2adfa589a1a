"""H.264 over RTP between unmodified ffmpeg processes while a path dies."""

import re
import subprocess

FRAME_COUNT, KEYFRAME_INTERVAL = 300, 30
SLICE_TYPES, DELIMITER_TYPE = (1, 5), 9
# Frames are sent on the dead path until its feedback is overdue, which takes about 100 ms.
MAX_INCOMPLETE_FRAME_COUNT = 4


def split_nal_units(stream):
    return [unit.rstrip(b"\0") for unit in stream.split(b"\0\0\1")[1:]]


def find_incomplete_frames(source_stream, received_path):
    """Returns the indices of the frames of which a slice did not arrive intact."""
    received_units = set(split_nal_units(received_path.read_bytes()))
    frame_index, indices = -1, set()
    for unit in split_nal_units(source_stream):
        frame_index += unit[0] & 0x1F == DELIMITER_TYPE
        if unit[0] & 0x1F in SLICE_TYPES and unit not in received_units:
            indices.add(frame_index)
    assert frame_index >= FRAME_COUNT
    return sorted(index for index in indices if index < FRAME_COUNT)


def test_path_death_loses_only_the_frames_in_flight(fleet, repository_root, monkeypatch,
                                                    real_time):
    monkeypatch.setenv("MPDGRAM_BINARY", str(fleet.binary))
    script, directory = repository_root / "examples/video/compare.sh", fleet.directory / "video"
    first_port = str(fleet.allocate_port(port_count=6))

    # With the long lifetime, a process that a busy machine delays loses nothing.
    output = subprocess.check_output([script, directory, first_port, "1000"], text=True)

    source_stream = subprocess.check_output(
        "ffmpeg -nostdin -loglevel error -i source.ts -c copy -f h264 -".split(), cwd=directory)
    # The 4 s outage covers 120 frames.
    plain_indices = find_incomplete_frames(source_stream, directory / "plain.h264")
    real_time.check_condition(len(plain_indices) >= 110, "plain UDP loses the frames of the outage")
    indices = find_incomplete_frames(source_stream, directory / "mpdgram.h264")
    assert len(indices) < FRAME_COUNT
    later_indices = [index for index in indices if index - indices[0] >= MAX_INCOMPLETE_FRAME_COUNT]
    real_time.check_condition(not later_indices, f"no loss of the frames {later_indices}")
    # Without feedback, an incomplete frame damages the pictures up to the next periodic keyframe.
    dependent_frames = {dependent for index in indices for dependent in
                        range(index, (index // KEYFRAME_INTERVAL + 1) * KEYFRAME_INTERVAL)}
    damaged_count = int(re.search(r"mpdgram: (\d+) of 300 frames", output)[1])
    real_time.check_condition(damaged_count <= len(dependent_frames), "no other damaged frames")
