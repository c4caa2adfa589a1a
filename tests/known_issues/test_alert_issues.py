"""Known issues of the alert rules."""

from pathlib import Path

from expected_failure import BrokenPromiseError, known_issue
from test_alert_rules import RuleTest


@known_issue("A gateway whose replies are lost can fire no alert", is_deterministic=True)
def test_gateway_that_only_receives_is_unreachable(repository_root: Path, tmp_path: Path) -> None:
    def check_unreachable(queries_per_second: float) -> None:
        rules = RuleTest(repository_root / "examples" / "monitoring" / "alerts.yml", tmp_path)
        rules.add_gateway("g0", 6)
        rules.add_gateway("g1", 6)
        rules.add_series("mpdgram_list_queries_total", {0: 0}, queries_per_second, "g1")
        for index in range(6):
            rules.add_connection(index)
            rules.add_series("mpdgram_robot_weight", {0: 2}, robot=f"r{index}")
        rules.check_alerts(20, "GatewayUnreachable")

    check_unreachable(0)
    try:
        check_unreachable(0.2)  # The robots repeat their unanswered queries.
    except AssertionError as error:
        raise BrokenPromiseError("no alert after 20 minutes") from error
