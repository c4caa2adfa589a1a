"""The command-line contract of `mpdgram sim` and `mpdgram search`."""

import functools
import json
import shlex
import subprocess

import pytest

SCENARIO = """
duration_s = 3
robots = 2
traffic = [{name = "video", rate_pps = 50}]
bottleneck = [{name = "backhaul", rate_mbps = 50}]
path = [{name = "a", delay_ms = 15}, {name = "b", delay_ms = 30, via = ["backhaul"]}]
event = [{at_s = 1, path = "a", state = "blackhole"}]
"""

NUMERIC_KEYS = """
offered refused delivered expired on_time_ratio sent_on_time_ratio unknown_ratio late_return_count
latency_ms.p50 latency_ms.p99 latency_ms.p999 latency_ms.max
longest_gap_ms.p50 longest_gap_ms.p99 longest_gap_ms.max
robot_on_time_ratio.min robot_on_time_ratio.p1 robot_on_time_ratio.p50 jain_index
traffic.video.offered traffic.video.on_time_ratio traffic.video.complete_burst_ratio
traffic.video.latency_ms.p99
timeline.29.time_s timeline.29.offered timeline.29.refused timeline.29.delivered
events.0.first_500ms_on_time_ratio events.0.next_500ms_on_time_ratio
events.0.on_time_ratio events.0.jain_index
bottlenecks.backhaul.utilization bottlenecks.backhaul.queue_delay_p99_ms
bottlenecks.backhaul.drop_ratio
wire_bytes.up wire_bytes.down payload_bytes.up payload_bytes.down wire_overhead_ratio
paths.a.wire_bytes path_disagreement_max_ms reset_notice_max_ms reconnect_max_ms
violations.duplicate violations.corrupt violations.unauthenticated violations.out_of_order
violations.late violations.unreported_gap violations.outcome_contradiction
violations.missing_outcome violations.silent_reset violations.resent
""".split()


@pytest.fixture
def run_mpdgram(mpdgram_binary, tmp_path):
    (tmp_path / "fleet.toml").write_text(SCENARIO)

    def run_command(arguments):
        return subprocess.run([mpdgram_binary, *shlex.split(arguments)], cwd=tmp_path,
                              capture_output=True, text=True, check=False)

    return run_command


def get_member(container, name):
    return container[int(name) if name.isdigit() else name]


def test_report_has_every_documented_key(run_mpdgram, tmp_path):
    process = run_mpdgram("sim fleet.toml --report report.json")
    assert process.returncode == 0, process.stderr
    assert "violations    none" in process.stdout
    report = json.loads((tmp_path / "report.json").read_text())
    for key in NUMERIC_KEYS:
        assert isinstance(functools.reduce(get_member, key.split("."), report), (int, float)), key


def test_flags_override_the_scenario(run_mpdgram, tmp_path):
    policy = {"profile": "economy", "scheduler": "round-robin", "congestion": "ccid2",
              "reorder": "fixed-timeout"}
    flags = " ".join(f"--{name} {value}" for name, value in policy.items())
    run_mpdgram(f"sim fleet.toml --seed 9 --robots 3 {flags} --report report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["seed"], report["offered"], report["policy"]) == (9, 150, policy)


def test_disabling_confirmations_lowers_feedback(run_mpdgram, tmp_path):
    def count_feedback_packets(flags):
        process = run_mpdgram(f"sim steady.toml {flags} --report report.json")
        assert process.returncode == 0, process.stderr
        return json.loads((tmp_path / "report.json").read_text())["feedback_packets"]["up"]

    (tmp_path / "steady.toml").write_text("""
        duration_s = 4
        path = [{name = "a", delay_ms = 15}, {name = "b", delay_ms = 20}]
    """)
    reduced_count = count_feedback_packets("--disable hold,confirmation-probes")
    assert reduced_count < count_feedback_packets("")
    assert reduced_count < count_feedback_packets("--disable hold")
    assert reduced_count == count_feedback_packets("--disable confirmation-probes --disable hold")


def test_drift_beyond_the_supported_limit_is_a_violation(run_mpdgram, tmp_path):
    (tmp_path / "drift.toml").write_text("""
        duration_s = 5
        robots = 20
        clock_drift_ppm = 100000
        path = [{name = "a", delay_ms = 1, up = {reorder_percent = 50, reorder_ms = [140, 160]}}]
        traffic = [{rate_pps = 5}]
    """)
    process = run_mpdgram("sim drift.toml")
    assert process.returncode == 1
    assert "  late: robot" in process.stdout


@pytest.mark.parametrize("arguments, expected_message", [
    ("sim absent.toml", "absent.toml"),
    ("sim fleet.toml --scheduler fastest", "lowest-rtt"),
    ("sim fleet.toml --disable hold,encryption", "encryption"),
    ("sim fleet.toml --disable probes", "confirmation-probes"),
    ("sim fleet.toml --robots 0", "--robots"),
    ("sim fleet.toml --seed -1", "--seed"),
    ("sim fleet.toml --report absent/report.json", "absent"),
    ("search --count 0", "--count"),
])
def test_bad_input_has_exit_status_2(run_mpdgram, arguments, expected_message):
    process = run_mpdgram(arguments)
    assert (process.returncode, process.stdout) == (2, "")
    assert expected_message in process.stderr


def test_scenario_beyond_memory_is_refused_at_once(run_mpdgram, tmp_path):
    (tmp_path / "day.toml").write_text(SCENARIO.replace("duration_s = 3", "duration_s = 86400"))
    process = run_mpdgram("sim day.toml --robots 100000")
    assert process.returncode == 2
    assert "reduce robots" in process.stderr


def test_printed_scenario_reproduces_the_search(run_mpdgram, tmp_path):
    text = run_mpdgram("search --seed 3 --print").stdout
    (tmp_path / "FILE").write_text(text)
    run_mpdgram(text.splitlines()[0].removeprefix("# mpdgram") + " --report report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["delivered"] > 0
    expected_line = f"0 failed; {report['delivered']} of {report['offered']} datagrams delivered"
    assert expected_line in run_mpdgram("search --seed 3 --count 1").stderr
