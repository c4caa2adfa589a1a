"""Every picture at a viewer equals one decoded at the sender, with each encoder and under loss."""

import pytest

from daemons import wait_until
from pipelines import RAW_CAPS, Pipelines, start_emulated_robot

CAMERA = f"videotestsrc is-live=true horizontal-speed=3 ! {RAW_CAPS}"
X264 = "x264enc speed-preset=veryfast threads=1 bitrate=300"
X265 = "x265enc speed-preset=ultrafast bitrate=300"
H264_DECODER, H265_DECODER = "avdec_h264 max-threads=1", "avdec_h265 max-threads=1"
# Every other frame updates no reference buffer.
VP8_LAYERS = ("error-resilient=default temporal-scalability-layer-flags="
              "<no-upd-golden+no-upd-alt,no-upd-last+no-upd-golden+no-upd-alt+no-upd-entropy>")
CODECS = {
    "x264-intra-refresh": (f"{X264} tune=zerolatency intra-refresh=true key-int-max=20",
                           H264_DECODER),
    "x264-b-frames": (f"{X264} rc-lookahead=2 bframes=2 b-adapt=false "
                      "! video/x-h264,stream-format=byte-stream", H264_DECODER),
    "x265": (f"{X265} tune=zerolatency", H265_DECODER),
    "x265-open-gop": (f"{X265} tune=zerolatency option-string=open-gop=1", H265_DECODER),
    "x265-leading-pictures": (
        f"{X265} key-int-max=10 option-string=open-gop=1:rc-lookahead=4:frame-threads=1 "
        "! h265parse ! video/x-h265,stream-format=hvc1", H265_DECODER),
    "openh264": ("openh264enc bitrate=300000", H264_DECODER),
    "vp8-temporal-layers": (f"vp8enc deadline=1 {VP8_LAYERS}", "vp8dec"),
    "vp9": ("vp9enc deadline=1 cpu-used=8 lag-in-frames=0", "vp9dec"),
    "av1": ("av1enc usage-profile=realtime cpu-used=8 keyframe-max-dist=9999", "av1dec"),
    "mpeg2": ("mpeg2enc max-gop-size=6 min-gop-size=6", "avdec_mpeg2video max-threads=1"),
    "theora": ("theoraenc bitrate=300", "theoradec"),
}


def count_recoveries(receiver):
    return sum(frame.is_discontinuous for frame in list(receiver.frames))


def wait_for_equal_pictures(sender, pictures):
    """The sender's own decoder may be behind the viewer's."""
    checksums = {picture.checksum for picture in pictures}
    wait_until(lambda: checksums <= {picture.checksum for picture in list(sender.pictures)},
               "each picture equals one that the sender has decoded")


@pytest.mark.parametrize("codec", CODECS)
def test_late_viewer_on_lossy_path_gets_exact_pictures(fleet, codec):
    encoder, decoder = CODECS[codec]
    robot, gateway, _ = start_emulated_robot(fleet, "loss_percent=10\n")
    with Pipelines() as pipelines:
        sender = pipelines.start_sender(
            robot, "lifetime=2000", camera=CAMERA,
            encoder=f"{encoder} ! tee name=tee ! queue ! {decoder} "
                    "! fakesink name=display async=false tee. ! queue")
        sender.wait_for_frames(3)
        receiver = pipelines.start_receiver(gateway, decoder=decoder)

        wait_until(lambda: count_recoveries(receiver) >= 3 and len(receiver.pictures) >= 30,
                   "the picture recovers repeatedly")

        wait_for_equal_pictures(sender, list(receiver.pictures))
        assert not any(message.startswith("error") for message in receiver.read_messages())


@pytest.mark.parametrize("stream_format", ["byte-stream", "avc"])
def test_only_marked_pictures_differ_with_concealment(fleet, stream_format):
    robot, gateway, _ = start_emulated_robot(fleet, "loss_percent=3\n")
    encoder = ("x264enc name=encoder speed-preset=veryfast threads=1 bitrate=1500 tune=zerolatency "
               f"option-string=psy=0 ! video/x-h264,stream-format={stream_format}")
    with Pipelines() as pipelines:
        sender = pipelines.start_sender(
            robot, "lifetime=2000 send-slices=true min-bitrate=1000",
            camera=f"videotestsrc is-live=true pattern=snow ! {RAW_CAPS}",
            encoder=f"{encoder} ! tee name=tee ! queue ! {H264_DECODER} "
                    "! fakesink name=display async=false tee. ! queue")
        viewer = pipelines.start_receiver(gateway, "robot=r1 conceal=true",
                                          "avdec_h264 ! mpdgrammark")
        recorder = pipelines.start_receiver(gateway, decoder=H264_DECODER)

        def count_repairs():
            flags = [frame.is_corrupted for frame in list(viewer.frames)]
            return list(zip(flags, flags[1:])).count((True, False))

        wait_until(lambda: count_repairs() >= 5 and len(recorder.pictures) >= 10, "five repairs")

        pictures = list(viewer.pictures)
        flagged_times = {frame.pts for frame in list(viewer.frames) if frame.is_corrupted}
        assert {(picture.corner, picture.is_corrupted) for picture in pictures
                if picture.pts in flagged_times} == {(bytes([178] * 4), True)}
        wait_for_equal_pictures(sender, [
            *(picture for picture in pictures if picture.pts not in flagged_times),
            *list(recorder.pictures)])
        assert sender.get_encoder_property("option-string") == "psy=0:slice-max-size=1200"
        assert not any(message.startswith("error") for message in viewer.read_messages())


def test_theora_headers_travel_only_in_the_caps(link):
    """theoradec fails if it gets only some of the header buffers."""
    with Pipelines() as pipelines:
        receiver = pipelines.start_receiver(link.gateway, decoder="theoradec")
        sender = pipelines.start_sender(link.robot, encoder=CODECS["theora"][0], camera=CAMERA)
        wait_until(lambda: len(receiver.pictures) >= 3, "three pictures are decoded")
        headers = {frame.checksum for frame in sender.frames[:3]}
        assert not headers & {frame.checksum for frame in list(receiver.frames)}
