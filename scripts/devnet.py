"""What the measurement scripts need of a devnet's directory and of its nodes' public endpoints."""

import collections
import contextlib
import json
import math
import os
import pathlib
import statistics
import subprocess
import time
import tomllib
import urllib.request

TUVALO = os.environ.get("TUVALO", str(pathlib.Path(__file__).parent.parent / "build/release/bin/tuvalo"))
POLL_INTERVAL_S = 0.01


class Devnet:
    def __init__(self, directory):
        self.directory = pathlib.Path(directory)
        self.validator_count = len(self.read_nodes("validators"))

    def read_nodes(self, role):
        return json.loads((self.directory / "devnet.json").read_text())[role]

    def read_validator(self, index):
        return self.read_nodes("validators")[index]

    def read_listen_addresses(self, index):
        return tomllib.loads((self.directory / f"validator-{index}/config.toml").read_text())["listen"]

    def run_command(self, command, index):
        subprocess.run([TUVALO, "devnet", command, "--dir", self.directory, "--validator", str(index)], check=True,
                       stdout=subprocess.DEVNULL)

    def fetch_text(self, index, target, url_key="http_url"):
        with urllib.request.urlopen(self.read_validator(index)[url_key] + target, timeout=10) as response:
            return response.read().decode()

    def get_status(self, index):
        try:
            return json.loads(self.fetch_text(index, "/v1/status"))
        except OSError:
            return {"state": "down", "is_voting": False, "finalized_height": 0}

    def fetch_metrics(self, index):
        lines = self.fetch_text(index, "/metrics", "operator_url").splitlines()
        samples = (line.rsplit(maxsplit=1) for line in lines if not line.startswith("#"))
        return {name.removeprefix("tuvalo_"): float(value) for name, value in samples}

    def start_and_wait_for_vote(self, index):
        start_time = time.monotonic()
        self.run_command("start", index)
        wait_until(lambda: (status := self.get_status(index))["is_voting"] and status["state"] == "live")
        return round(time.monotonic() - start_time, 2)


def wait_until(condition, timeout_s=180):
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"the condition was still false after {timeout_s} s")
        time.sleep(POLL_INTERVAL_S)


def print_result(**fields):
    print(json.dumps(fields), flush=True)


def measure_files(directory):
    """Returns the allocated bytes of each file under `directory`. A node may remove files meanwhile."""
    sizes = {}
    for parent, _, names in os.walk(directory):
        for path in (pathlib.Path(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):
                sizes[path] = path.stat().st_blocks * 512
    return sizes


def measure_disk_use(data_directory):
    """Returns the allocated bytes of each subdirectory of `data_directory` that holds files."""
    usage = collections.Counter()
    for path, byte_count in measure_files(data_directory).items():
        usage[str(path.parent.relative_to(data_directory))] += byte_count
    return dict(sorted(usage.items()))


def summarize_latency(timeline, seconds):
    """Returns the median and the maximum of the p99 latencies of `seconds`. A second with refusals may be infinite."""
    summary = {}
    for name in ["preconfirmation_p99_ms", "finality_p99_ms"]:
        values = [math.inf if timeline[name][second] is None else timeline[name][second] for second in seconds]
        summary[name] = {"median": round(statistics.median(values), 1), "max": round(max(values), 1)}
    return summary
