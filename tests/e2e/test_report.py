"""`mpdgram report` on the JSON reports of simulations."""

import json
from html.parser import HTMLParser

import pytest

MARKUP = "<script>'&\""
SCENARIO = f"""
name = '''{MARKUP} run'''
duration_s = 4
robots = 2
traffic = [{{name = '''{MARKUP} flow'''}}]
bottleneck = [{{name = '''{MARKUP} queue''', rate_mbps = 20}}]
path = [{{name = '''{MARKUP} path''', delay_ms = 20, via = ['''{MARKUP} queue''']}}]
event = [{{at_s = 2, until_s = 3, path = '''{MARKUP} path''', state = "blackhole"}}]
"""


class Page(HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.elements = []
        self.text = ""
        self.feed(path.read_text())

    def handle_starttag(self, tag, attributes):
        self.elements.append((tag, dict(attributes)))

    def handle_data(self, data):
        self.text += data

    def find_elements(self, tag):
        return [attributes for name, attributes in self.elements if name == tag]


@pytest.fixture
def report_path(fleet):
    (fleet.directory / "scenario.toml").write_text(SCENARIO)
    path = fleet.directory / "run.json"
    result = fleet.run_command("sim", fleet.directory / "scenario.toml", "--report", path)
    assert result.returncode == 0, result.stderr
    return path


def render_page(fleet, *report_paths):
    result = fleet.run_command("report", *report_paths, "--output", fleet.directory / "page.html")
    assert result.returncode == 0, result.stderr
    return Page(fleet.directory / "page.html")


def test_shows_the_outage_inside_the_marked_interval(fleet, report_path):
    page = render_page(fleet, report_path)
    assert len(page.find_elements("svg")) == 4
    assert f"{json.loads(report_path.read_text())['on_time_ratio']:.2%}" in page.text
    interval = page.find_elements("rect")[0]
    on_time = next(line for line in page.find_elements("polyline") if line["class"] == "color-0")
    points = [tuple(map(float, point.split(","))) for point in on_time["points"].split()]
    middle_x = float(interval["x"]) + float(interval["width"]) / 2
    middle_point = min(points, key=lambda point: abs(point[0] - middle_x))
    assert middle_point[1] == float(interval["y"]) + float(interval["height"])
    assert points[10][1] == float(interval["y"])


def test_names_stay_text_and_no_resource_is_external(fleet, report_path):
    page = render_page(fleet, report_path)
    assert all(f"{MARKUP} {kind}" in page.text for kind in ["run", "flow", "queue", "path"])
    assert not page.find_elements("script")
    assert not [tag for tag, attributes in page.elements if {"src", "href"} & set(attributes)]


def test_compares_two_runs_and_shows_violations_and_invalidity(fleet, report_path):
    report = json.loads(report_path.read_text()) | {"valid": False}
    report["violations"]["late"] = 7
    (fleet.directory / "other.json").write_text(json.dumps(report))
    page = render_page(fleet, report_path, fleet.directory / "other.json")
    assert len(page.find_elements("svg")) == 8
    assert page.text.count("marked invalid") == page.text.count("late: 7") == 1


@pytest.mark.parametrize("content", ["", "{", "{}", "[" * 50_000 + "]" * 50_000], ids=len)
def test_rejects_a_file_that_is_not_a_report(fleet, content):
    path = fleet.directory / "bad.json"
    path.write_text(content)
    result = fleet.run_command("report", path, "--output", fleet.directory / "page.html")
    assert result.returncode == 2
    assert "bad.json: not a JSON report" in result.stderr


def test_does_not_overwrite_its_input(fleet, report_path):
    assert fleet.run_command("report", report_path, "--output", report_path).returncode == 2
    assert json.loads(report_path.read_text())["robots"] == 2
