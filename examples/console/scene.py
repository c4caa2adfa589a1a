"""Draws a yard with a ring road, from a robot's camera and from above. Lengths are in meters."""

import math
import random
from collections.abc import Iterable
from typing import Any, NamedTuple

import cairo

Color = tuple[float, float, float]
Point = tuple[float, float, float]
Context = Any  # The type of cairo.Context depends on the version of pycairo.

ROAD_RADIUS = 22.0
ROAD_HALF_WIDTH = 3.5
YARD_RADIUS = 44.0
CAMERA_HEIGHT = 1.3
NEAR_DISTANCE = 0.3
HAZE_DISTANCE = 110.0
MAP_WIDTH = 64.0
GRASS, ASPHALT, PAINT = (0.36, 0.52, 0.3), (0.23, 0.24, 0.27), (0.92, 0.92, 0.88)
SKY, HAZE = (0.24, 0.47, 0.82), (0.78, 0.86, 0.93)


class Pose(NamedTuple):
    x: float
    y: float
    heading: float  # In radians, counterclockwise from the x axis.


class Shape(NamedTuple):
    """A prism or a pyramid with a square base."""

    x: float
    y: float
    radius: float
    height: float
    color: Color
    top_scale: float = 1.0

    def list_corners(self, z: float, scale: float = 1.0) -> list[Point]:
        first_angle = math.atan2(self.y, self.x) + math.pi / 4
        return [to_point(self.radius * scale, first_angle + index * math.pi / 2, self.x, self.y, z)
                for index in range(4)]


def to_point(radius: float, angle: float, x: float = 0, y: float = 0, z: float = 0) -> Point:
    return x + radius * math.cos(angle), y + radius * math.sin(angle), z


def make_arc(radius: float, half_width: float, start: float, end: float, count: int) -> list[Point]:
    angles = [start + (end - start) * index / count for index in range(count + 1)]
    return ([to_point(radius + half_width, angle) for angle in angles]
            + [to_point(radius - half_width, angle) for angle in reversed(angles)])


def make_shapes() -> list[Shape]:
    generator = random.Random(4)
    colors = [(0.8, 0.45, 0.33), (0.86, 0.8, 0.68), (0.42, 0.55, 0.68), (0.66, 0.68, 0.72)]
    shapes = [Shape(0.01, 0, 4, 16, (0.9, 0.88, 0.84), 0.5)]
    for index in range(14):
        angle = index * math.tau / 14
        shapes += [
            Shape(*to_point(generator.uniform(33, 39), angle)[:2], generator.uniform(4, 6),
                  generator.uniform(4, 14), colors[index % len(colors)]),
            Shape(*to_point(generator.uniform(10, 16), angle + 0.2)[:2], 1.3,
                  generator.uniform(3.5, 6), (0.16, 0.42, 0.22), 0),
            Shape(*to_point(ROAD_RADIUS + 3.9, angle + 0.1)[:2], 0.3, 0.8, (1, 0.45, 0.08), 0.1)]
    return shapes


SHAPES = make_shapes()
GROUND = [(make_arc(ROAD_RADIUS, ROAD_HALF_WIDTH + 0.15, 0, math.tau, 48), PAINT),
          (make_arc(ROAD_RADIUS, ROAD_HALF_WIDTH, 0, math.tau, 48), ASPHALT),
          *((make_arc(ROAD_RADIUS, 0.08, index * math.tau / 32, (index + 0.5) * math.tau / 32, 1),
             PAINT) for index in range(32))]


def is_obstructed(x: float, y: float) -> bool:
    return math.hypot(x, y) > YARD_RADIUS or any(
        math.hypot(x - shape.x, y - shape.y) < shape.radius + 0.6 for shape in SHAPES)


def fill_polygon(context: Context, points: Iterable[tuple[float, ...]], color: Color) -> None:
    for point in points:
        context.line_to(*point[:2])
    context.set_source_rgb(*color)
    context.fill()


def project_polygon(points: list[Point], pose: Pose) -> list[tuple[float, float]]:
    """Returns the part in front of the camera, as (right, down) at a distance of 1."""
    cosine, sine = math.cos(pose.heading), math.sin(pose.heading)
    relative = [((x - pose.x) * sine - (y - pose.y) * cosine, CAMERA_HEIGHT - z,
                 (x - pose.x) * cosine + (y - pose.y) * sine) for x, y, z in points]
    projected = []
    for start, end in zip(relative, relative[1:] + relative[:1]):
        if start[2] >= NEAR_DISTANCE:
            projected.append((start[0] / start[2], start[1] / start[2]))
        if (start[2] >= NEAR_DISTANCE) != (end[2] >= NEAR_DISTANCE):
            share = (NEAR_DISTANCE - start[2]) / (end[2] - start[2])
            projected.append(((start[0] + share * (end[0] - start[0])) / NEAR_DISTANCE,
                              (start[1] + share * (end[1] - start[1])) / NEAR_DISTANCE))
    return projected


def draw_shape(context: Context, shape: Shape, pose: Pose) -> None:
    offset_x, offset_y = shape.x - pose.x, shape.y - pose.y
    if offset_x * math.cos(pose.heading) + offset_y * math.sin(pose.heading) < -shape.radius:
        return
    haze = min(math.hypot(offset_x, offset_y) / HAZE_DISTANCE, 1)
    base, top = shape.list_corners(0), shape.list_corners(shape.height, shape.top_scale)
    for index in range(4):
        start, end = base[index - 1], base[index]
        normal_x, normal_y = end[1] - start[1], start[0] - end[0]
        if normal_x * (pose.x - start[0]) + normal_y * (pose.y - start[1]) > 0:
            light = 0.8 + 0.2 * math.cos(math.atan2(normal_y, normal_x) - 1)
            red, green, blue = (value * light * (1 - haze) + haze_value * haze
                                for value, haze_value in zip(shape.color, HAZE))
            fill_polygon(context, project_polygon([start, end, top[index], top[index - 1]], pose),
                         (red, green, blue))


def draw_front_view(context: Context, width: int, height: int, pose: Pose) -> None:
    horizon = 0.48 * height
    gradient = cairo.LinearGradient(0, 0, 0, horizon)
    gradient.add_color_stop_rgb(0, *SKY)
    gradient.add_color_stop_rgb(1, *HAZE)
    context.set_source(gradient)
    context.paint()
    fill_polygon(context, [(0, horizon), (width, horizon), (width, height), (0, height)], GRASS)
    context.translate(width / 2, horizon)
    context.scale(0.55 * width, 0.55 * width)
    for points, color in GROUND:
        fill_polygon(context, project_polygon(points, pose), color)
    for shape in sorted(SHAPES, key=lambda item: -math.hypot(item.x - pose.x, item.y - pose.y)):
        draw_shape(context, shape, pose)


def draw_top_view(context: Context, width: int, height: int, pose: Pose) -> None:
    """The robot is in the middle, and points up."""
    context.set_source_rgb(*GRASS)
    context.paint()
    context.translate(width / 2, 0.6 * height)
    context.scale(width / MAP_WIDTH, -width / MAP_WIDTH)
    context.save()
    context.rotate(math.pi / 2 - pose.heading)
    context.translate(-pose.x, -pose.y)
    for points, color in [*GROUND, *((shape.list_corners(0), shape.color) for shape in SHAPES)]:
        fill_polygon(context, points, color)
    context.restore()
    fill_polygon(context, [(0, 1.8), (-1.2, -1.2), (0, -0.5), (1.2, -1.2)], (0.3, 0.7, 1))


def draw_caption(context: Context, width: int, height: int, left: str, right: str) -> None:
    context.identity_matrix()
    context.rectangle(0, height - 26, width, 26)
    context.set_source_rgba(0, 0, 0, 0.55)
    context.fill()
    context.set_source_rgb(1, 1, 1)
    context.set_font_size(13)
    for text, x in ((left, 10), (right, width - 10 - context.text_extents(right).x_advance)):
        context.move_to(x, height - 8)
        context.show_text(text)
    context.new_path()
