"""Limits of the console's page. journal/console-held-keys.md shows why they are bounds."""

import subprocess
from pathlib import Path

import pytest

from expected_failure import check_promise, known_issue

MODEL_URL = (Path(__file__).resolve().parents[1] / "web" / "keyboard_model.mjs").as_uri()


def measure_throttle_ms(statements: str, duration_ms: int) -> int:
    """Holds W, taps A, runs `statements`, and returns how much of `duration_ms` has throttle."""
    script = f"""
        import {{ KeyboardModel, pointer, USUAL_REPEATS }} from "{MODEL_URL}";
        const model = new KeyboardModel(USUAL_REPEATS);
        model.pressKey("KeyW");
        model.pressKey("KeyA");
        model.releaseKey("KeyA");
        {statements};
        process.stdout.write(String(model.measureThrottleMs({duration_ms})));"""
    return int(subprocess.check_output(["node", "--input-type=module", "--eval", script]))


@known_issue("A key's release can go unnoticed for 10 s", is_deterministic=True)
def test_release_during_a_silent_grab_ends_the_throttle() -> None:
    throttle_ms = measure_throttle_ms("model.isGrabbed = true; model.releaseKey('KeyW')", 20_000)
    assert throttle_ms <= 10_000
    check_promise(throttle_ms <= 1200, f"the throttle lasted {throttle_ms} ms")


@known_issue("The page brakes for a held key that does not repeat", is_deterministic=True)
@pytest.mark.parametrize("statements, duration_ms", [
    ("", 11_000),
    ("model.pressKey('KeyD')", 11_000),
    ("pointer.isOnPage = false; model.measureThrottleMs(100); pointer.isOnPage = true", 3000)])
def test_held_key_gives_throttle_without_repeats(statements: str, duration_ms: int) -> None:
    throttle_ms = measure_throttle_ms(statements, duration_ms)
    assert throttle_ms > 0
    check_promise(throttle_ms == duration_ms, f"the page braked after {throttle_ms} ms")


@known_issue("A key's release can go unnoticed for 10 s", is_deterministic=True)
def test_release_before_the_first_repeat_ends_the_throttle_of_a_long_turn() -> None:
    throttle_ms = measure_throttle_ms(
        "model.pressKey('KeyW'); model.isGrabbed = true; model.releaseKey('KeyW');"
        "model.isGrabbed = false; model.pressKey('KeyA')", 20_000)
    check_promise(throttle_ms <= 10_000, f"the throttle lasted {throttle_ms} ms")
