"""A robot's application for the page of `mpdgram console`: two cameras, and a vehicle that obeys
the page's commands. Without a driver, it follows the road.

It prints "button N" when the driver presses one.
"""

import argparse
import json
import math
import time
from collections.abc import Callable
from typing import NamedTuple

import cairo
import gi  # type: ignore[import]
import mpdgram

import scene

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # type: ignore[import]  # noqa: E402

COMMAND_CHANNEL = 2
# No event stops a robot: it must stop when no fresh command has arrived for this long.
COMMAND_TIMEOUT_S = 0.2
AUTOPILOT_DELAY_S = 5
FRAME_RATE = 25
MAX_SPEED = 9.0  # m/s
ACCELERATION, BRAKING = 5.0, 14.0  # m/s²
MAX_CURVATURE = 0.13  # 1/m


class Command(NamedTuple):
    throttle: float = 0
    steering: float = 0
    brake: float = 0
    buttons: tuple[int, ...] = ()


STOP = Command(brake=1)


def parse_command(payload: bytes) -> Command:
    """An invalid command stops the vehicle."""
    try:
        fields = json.loads(payload)
        axes = [float(fields[name]) for name in ("throttle", "steering", "brake")]
        buttons = tuple(map(int, fields["buttons"]))
    except (ValueError, KeyError, TypeError, OverflowError):
        return STOP
    is_valid = all(-1 <= value <= 1 for value in axes)
    return Command(axes[0], axes[1], axes[2], buttons) if is_valid else STOP


class Vehicle:
    def __init__(self, road_angle: float) -> None:
        x, y, _ = scene.to_point(scene.ROAD_RADIUS + 1.6, road_angle)
        self.pose = scene.Pose(x, y, road_angle + math.pi / 2)
        self.speed = 0.0

    def apply_command(self, command: Command, duration_s: float) -> None:
        target_speed = 0 if command.brake > 0 else command.throttle * MAX_SPEED
        max_change = (ACCELERATION + max(command.brake, 0) * BRAKING) * duration_s
        self.speed += min(max(target_speed - self.speed, -max_change), max_change)
        distance = self.speed * duration_s
        heading = self.pose.heading - command.steering * MAX_CURVATURE * distance
        x, y, _ = scene.to_point(distance, heading, self.pose.x, self.pose.y)
        if scene.is_obstructed(x, y):
            self.speed = 0
        else:
            self.pose = scene.Pose(x, y, heading)

    def follow_road(self) -> Command:
        x, y, heading = self.pose
        target = scene.to_point(scene.ROAD_RADIUS + 1.6, math.atan2(y, x) + 0.3)
        error = math.remainder(heading - math.atan2(target[1] - y, target[0] - x), math.tau)
        return Command(throttle=0.3, steering=min(max(2.2 * error, -1), 1))


class Camera:
    def __init__(self, socket_path: str, channel: int, width: int, height: int) -> None:
        self.surface = cairo.ImageSurface(cairo.Format.RGB24, width, height)
        self.pipeline = Gst.parse_launch(
            "appsrc name=source is-live=true do-timestamp=true format=time caps=video/x-raw,"
            f"format=BGRx,width={width},height={height},framerate={FRAME_RATE}/1 "
            "! queue leaky=downstream max-size-buffers=1 ! videoconvert ! video/x-raw,format=I420 "
            "! x264enc tune=zerolatency speed-preset=ultrafast threads=1 "
            f"bitrate={width * height // 220} ! mpdgramsink name=sink channel={channel} "
            "send-slices=true only-when-watched=true")
        self.pipeline.get_by_name("sink").set_property("socket", socket_path)
        self.pipeline.set_state(Gst.State.PLAYING)

    def send_frame(self, draw_view: Callable[[scene.Context, int, int, scene.Pose], None],
                   pose: scene.Pose, captions: tuple[str, str] | None = None) -> None:
        context = cairo.Context(self.surface)
        size = self.surface.get_width(), self.surface.get_height()
        draw_view(context, *size, pose)
        if captions:
            scene.draw_caption(context, *size, *captions)
        self.surface.flush()
        self.pipeline.get_by_name("source").emit(
            "push-buffer", Gst.Buffer.new_wrapped(bytes(self.surface.get_data())))


class Robot:
    def __init__(self, socket_path: str, road_angle: float, driver_hint: str) -> None:
        self.client = mpdgram.open_client(
            mpdgram.ClientConfig(socket_path=socket_path, channels=[COMMAND_CHANNEL]))
        self.vehicle = Vehicle(road_angle)
        self.driver_hint = driver_hint
        self.cameras = {10: Camera(socket_path, 10, 640, 360),
                        11: Camera(socket_path, 11, 320, 180)}
        self.command, self.command_time = STOP, -math.inf
        self.autopilot_time = 0.0  # Infinite during a lease.

    def read_input(self, timeout_s: float) -> None:
        self.client.process(timeout=timeout_s)
        for datagram in iter(self.client.receive, None):
            command = parse_command(datagram.payload)
            for button in set(command.buttons) - set(self.command.buttons):
                print(f"button {button}", flush=True)
            self.command, self.command_time = command, time.monotonic()
        for event in iter(self.client.poll_event, None):
            if isinstance(event, mpdgram.LeaseChange):
                delay_s = math.inf if event.operator_name else AUTOPILOT_DELAY_S
                self.autopilot_time = time.monotonic() + delay_s

    def advance_frame(self) -> None:
        now = time.monotonic()
        if now >= self.autopilot_time:
            command, mode = self.vehicle.follow_road(), "Autopilot"
        elif now - self.command_time <= COMMAND_TIMEOUT_S:
            command, mode = self.command, self.driver_hint
        else:
            command, mode = STOP, "No commands: stopped"
        self.vehicle.apply_command(command, 1 / FRAME_RATE)
        captions = f"{round(3.6 * self.vehicle.speed)} km/h", mode
        self.cameras[10].send_frame(scene.draw_front_view, self.vehicle.pose, captions)
        self.cameras[11].send_frame(scene.draw_top_view, self.vehicle.pose)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state_directory", help="of the robot's daemon")
    parser.add_argument("--road-angle", type=float, default=0, help="where it starts, in radians")
    parser.add_argument("--driver-hint", default="Driven", help="shown while commands arrive")
    arguments = parser.parse_args()
    Gst.init(None)
    robot = Robot(arguments.state_directory, arguments.road_angle, arguments.driver_hint)
    print("running", flush=True)
    frame_time = time.monotonic()
    while True:
        frame_time = max(frame_time + 1 / FRAME_RATE, time.monotonic())
        robot.read_input(0)
        while (remaining_s := frame_time - time.monotonic()) > 0:
            robot.read_input(remaining_s)
        robot.advance_frame()


if __name__ == "__main__":
    main()
