"""Reads the daemons' metrics, directly or through a Prometheus server."""

import json
import re
import socket
import urllib.parse
import urllib.request


def fetch_text(address, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}{path}", timeout=30) as response:
        return response.read().decode()


def read_metric(address, name, **labels):
    """Returns the sum of the series of mpdgram_`name` that have `labels`."""
    pairs = [f"{label}={json.dumps(value)}" for label, value in labels.items()]
    metrics_text = fetch_text(address, "/metrics")
    samples = re.findall(rf"^mpdgram_{name}(\{{.*\}})? (\S+)$", metrics_text, re.MULTILINE)
    return sum(float(value) for text, value in samples if all(pair in text for pair in pairs))


class Prometheus:
    """Runs the rules of `rules_path` with every duration, and a 15 s interval, over `speedup`."""

    def __init__(self, fleet, rules_path, targets, speedup):
        self.speedup = speedup
        self.address = fleet.allocate_address(socket.SOCK_STREAM)
        scaled_rules_path = fleet.directory / "rules.yml"
        scaled_rules_path.write_text(self.scale_durations(rules_path.read_text()))
        interval = self.scale_durations("15s")
        config_path = fleet.directory / "prometheus.yml"
        config_path.write_text(json.dumps({
            "global": {"scrape_interval": interval, "evaluation_interval": interval},
            "rule_files": [str(scaled_rules_path)],
            "scrape_configs": [
                {"job_name": "mpdgram", "static_configs": [{"targets": targets}]},
                {"job_name": "mpdgram-enrolled", "metrics_path": "/metrics/enrolled",
                 "static_configs": [{"targets": targets[:1]}]}],
        }))
        fleet.start_process(
            "prometheus", "prometheus", f"--config.file={config_path}",
            f"--storage.tsdb.path={fleet.directory / 'tsdb'}",
            f"--web.listen-address={self.address}"
        ).wait_for_log("Server is ready")

    def scale_durations(self, text):
        milliseconds = {"s": 1000, "m": 60_000, "h": 3_600_000}
        return re.sub(r"\b(\d+)([smh])\b",
                      lambda match: f"{int(match[1]) * milliseconds[match[2]] // self.speedup}ms",
                      text)

    def fetch_data(self, path):
        return json.loads(fetch_text(self.address, f"/api/v1/{path}"))["data"]

    def run_query(self, query):
        """Returns the labels of each series, and its value under the key "value"."""
        result = self.fetch_data(f"query?query={urllib.parse.quote(query)}")["result"]
        return [{**series["metric"], "value": float(series["value"][1])} for series in result]

    def list_alert_names(self):
        return {rule["name"] for group in self.fetch_data("rules?type=alert")["groups"]
                for rule in group["rules"]}

    def list_fired_alerts(self):
        """Returns the labels of every alert that has fired since the start."""
        return self.run_query('count_over_time(ALERTS{alertstate="firing"}[1h])')
