"""Turns the outputs of `measure-hosts run` into Markdown tables."""

import collections
import gzip
import json
import math
import pathlib
import statistics
import subprocess
from collections.abc import Iterable, Sequence
from typing import Any

from host_group import RoundTrip

# A block's events in their order, with what has finished at each. The first four occur on its leader only.
BLOCK_EVENTS = {
    "last_promise": "Cutoff", "payload_requested": "Parent certified and proposal due", "lanes_awaited": "Tips chosen",
    "cutoff": "Payload built", "proposal": "Proposal received", "payload": "Every batch held", "log_sync": "Log synced",
    "witnesses": "Witnesses durable", "consensus": "Final", "verdicts": "Every verdict", "execution": "Executed",
    "certificate": "Result certified",
}
MIN_THREAD_CPU_SHARE = 0.01


class Sample:
    """What one host recorded during one run."""

    def __init__(self, path: pathlib.Path) -> None:
        self.fields: dict[str, Any] = json.loads(gzip.decompress(path.read_bytes()))
        self.host_index: int = self.fields["host_index"]
        self.round_trips = [RoundTrip(*values) for values in self.fields["round_trips"]]

    def get_rate(self, name: str) -> float:
        """Returns the counter's increase per second."""
        return self.fields["counters"].get(name, 0) / self.fields["duration_us"] * 1e6

    def get_max_rate(self, prefix: str, suffix: str) -> float:
        names = [name for name in self.fields["counters"] if name.startswith(prefix) and name.endswith(suffix)]
        return max(map(self.get_rate, names), default=0)

    def list_block_events(self) -> list[tuple[int, str, float]]:
        """Converts the times to host 0's clock, by the quickest round trip of each half of the run."""
        if len(self.round_trips) < 2:
            return []
        middle = len(self.round_trips) // 2
        trips = [min(half, key=lambda trip: trip.duration_us) for half in (self.round_trips[:middle], self.round_trips[middle:])]
        offset_us = statistics.mean(trip.remote_time_us - trip.send_time_us - trip.duration_us / 2 for trip in trips)
        end_time_us = self.fields["start_time_us"] + self.fields["duration_us"]
        return [(height, name, (time_us + offset_us) / 1000) for height, name, time_us in self.fields.get("block_events", [])
                if name != "last_promise" or time_us < end_time_us]


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(len(ordered) * fraction) - 1)] if ordered else math.nan


def format_value(value: Any) -> str:
    if value is None:
        return "∞"
    if isinstance(value, float):
        return "" if math.isnan(value) else f"{value:,.{0 if abs(value) >= 20 else 1 if abs(value) >= 2 else 2}f}"
    return f"{value:,}" if isinstance(value, int) else str(value)


def format_quantiles(values: Sequence[float], fractions: Sequence[float] = (0.5, 0.99)) -> str:
    return " / ".join(format_value(get_quantile(values, fraction)) for fraction in fractions) if values else ""


def format_latency(report: dict[str, Any], name: str) -> str:
    return " / ".join(format_value(report[name][key]) for key in ("p50", "p99")) if name in report else ""


def print_table(title: str, header: list[str], rows: Iterable[Sequence[Any]]) -> None:
    print(f"{title}\n\n| {' | '.join(header)} |\n|{'---|' * len(header)}")
    for row in rows:
        print(f"| {' | '.join(map(format_value, row))} |")
    print()


class Run:
    def __init__(self, samples: list[Sample], report_paths: list[pathlib.Path]) -> None:
        self.samples = sorted(samples, key=lambda sample: sample.host_index)
        self.validators = [sample for sample in self.samples if sample.fields["is_validator"]]
        self.verifiers = [sample for sample in self.samples if sample.fields["is_verifier"]]
        self.load_hosts = self.samples[len(self.validators):len(self.samples) - len(self.verifiers)]
        self.name: str = samples[0].fields["run"]
        self.shard_reports = {int(path.name.split(".")[-2]): json.loads(path.read_text() or "{}") for path in report_paths}
        self.report: dict[str, Any] = {}
        if len(report_paths) == 1:
            self.report = next(iter(self.shard_reports.values()))
        elif report_paths:
            merged = subprocess.run([samples[0].fields["binary"], "merge-reports", *report_paths], stdout=subprocess.PIPE)
            self.report = json.loads(merged.stdout or "{}")

    def list_round_trips_ms(self, host_index: int | None = None) -> list[float]:
        return [trip.duration_us / 1000 for sample in self.load_hosts for trip in sample.round_trips
                if host_index in (None, sample.host_index, trip.host_index)]

    def make_overview_row(self) -> list[Any]:
        latencies = (format_latency(self.report, f"{name}_ms") for name in ["preconfirmation", "sequencing", "finality", "send_lag"])
        fields = ["finalized_per_second", "refused", "dropped", "blocks_per_second"]
        return [self.name, *latencies, format_quantiles(self.list_round_trips_ms()),
                *(self.report.get(name, "") for name in fields),
                format_quantiles([sample.get_rate("cpu/steal_s") for sample in self.samples], (0.5, 1))]

    def group_block_events(self) -> dict[str, list[dict[int, float]]]:
        """Returns, for each event and block, the time since the block's cutoff on each host."""
        times: dict[tuple[int, str], dict[int, float]] = collections.defaultdict(dict)
        for sample in self.validators:
            for height, name, time_ms in sample.list_block_events():
                times[height, name][sample.host_index] = time_ms
        events = collections.defaultdict(list)
        for (height, name), host_times in times.items():
            if cutoff_times := times.get((height, "last_promise")):
                events[name].append({host: time_ms - max(cutoff_times.values()) for host, time_ms in host_times.items()})
        return events

    def print_phases(self) -> None:
        events = self.group_block_events()
        rows = [[label, *(format_quantiles([get_quantile(block.values(), fraction) for block in events[name]])
                          for fraction in (0.5, 0.9, 1))] for name, label in BLOCK_EVENTS.items() if events[name]]
        print_table("Time since a block's cutoff in ms, for the median / the 99th percentile block:",
                    ["Phase", "Half of the validators", "90%", "The last"], rows)

    def print_resources(self) -> None:
        getters = {
            "User code, vCPUs": lambda sample: sample.get_rate("cpu/user_s") + sample.get_rate("cpu/nice_s"),
            "Kernel and interrupts, vCPUs": lambda sample: sum(
                sample.get_rate(f"cpu/{state}_s") for state in ["system", "irq", "softirq"]),
            "Stolen, vCPUs": lambda sample: sample.get_rate("cpu/steal_s"),
            "Idle with disk I/O pending, vCPUs": lambda sample: sample.get_rate("cpu/iowait_s"),
            "Idle, vCPUs": lambda sample: sample.get_rate("cpu/idle_s"),
            "Disk busy, %": lambda sample: sample.get_max_rate("disk/", "busy_s") * 100,
            "Disk writes, MB/s": lambda sample: sample.get_max_rate("disk/", "written_bytes") / 1e6,
            "Sent, MB/s": lambda sample: sample.get_max_rate("link/", "sent_bytes") / 1e6,
            "Received, MB/s": lambda sample: sample.get_max_rate("link/", "received_bytes") / 1e6,
            "Sent packets/s": lambda sample: sample.get_max_rate("link/", "sent_packets"),
            "TCP retransmissions/s": lambda sample: sample.get_rate("tcp/retransmissions"),
        }
        print_table("Resources, for the median / the 90th percentile / the highest host:", ["", "Validators", "Load hosts", "Verifiers"],
                    ([label, *(format_quantiles([float(get(sample)) for sample in samples], (0.5, 0.9, 1))
                               for samples in (self.validators, self.load_hosts, self.verifiers))]
                     for label, get in getters.items()))

    def print_threads(self, role: str, samples: list[Sample]) -> None:
        rows = []
        for name in {name.split("/")[1] for sample in samples for name in sample.fields["counters"] if name.startswith("thread/")}:
            run, kernel, queue, slices = (statistics.mean(sample.get_rate(f"thread/{name}/{field}") for sample in samples)
                                          for field in ["run_s", "kernel_s", "queue_s", "slices"])
            if run >= MIN_THREAD_CPU_SHARE:
                rows.append([f"`{name}`", run, run * 1e6 / (self.report.get("finalized_per_second") or math.nan), kernel,
                             queue, round(slices)])
        print_table(f"Threads, mean of the {role}:", ["Name", "Running, vCPUs", "µs per finalized order", "In the kernel, vCPUs",
                                                      "Waiting for a vCPU", "Time slices/s"], sorted(rows, key=lambda row: -row[1]))

    def print_hosts(self) -> None:
        certified_blocks = self.group_block_events()["certificate"]
        last_counts = collections.Counter(max(block, key=block.__getitem__) for block in certified_blocks)
        rows = [[sample.host_index, sample.fields["processor"], sample.get_rate("cpu/steal_s"), sample.get_rate("cpu/idle_s"),
                 round(sample.get_rate("metric/admitted_orders_total")), round(sample.get_rate("metric/carried_orders_total")),
                 format_quantiles(self.list_round_trips_ms(sample.host_index)), last_counts[sample.host_index],
                 format_latency(self.shard_reports.get(sample.host_index, {}), "preconfirmation_ms")]
                for sample in self.validators + self.load_hosts]
        print_table("Hosts, validators first:", ["Host", "Processor", "Stolen vCPUs", "Idle vCPUs", "Admitted/s", "Carried/s",
                                                 "Bare round trip", f"Last to certify, of {len(certified_blocks)} blocks",
                                                 "Its clients' pre-confirmation"], rows)

    def print_stages(self) -> None:
        prefix = "metric/stage_seconds_count"
        labels = {name.removeprefix(prefix) for sample in self.validators for name in sample.fields["counters"] if name.startswith(prefix)}
        rows = [[label.split('"')[1], format_quantiles(
            [1000 * sample.get_rate(f"metric/stage_seconds_sum{label}") / count for sample in self.validators
             if (count := sample.get_rate(prefix + label))], (0.5, 0.9, 1))] for label in sorted(labels)]
        print_table("Mean of `tuvalo_stage_seconds` in ms:", ["Stage", "Median / 90th percentile / highest validator"], rows)


def print_summary(directory: pathlib.Path, detailed_run_names: list[str]) -> None:
    samples = collections.defaultdict(list)
    for sample in sorted(map(Sample, directory.rglob("*.sample.gz")), key=lambda sample: sample.fields["start_unix_s"]):
        samples[sample.fields["run"]].append(sample)
    runs = {name: Run(run_samples, list(directory.rglob(f"{name}.[0-9]*.report"))) for name, run_samples in samples.items()}
    if unknown_names := set(detailed_run_names) - set(runs):
        raise SystemExit(f"{directory} has no run named {sorted(unknown_names)}, only {list(runs)}")
    print_table("Runs in their order. Latencies are p50 / p99 in ms:",
                ["Run", "Pre-confirmation", "Sequencing", "Finality", "Send lag", "Bare round trip", "Finalized/s", "Refused",
                 "Dropped", "Blocks/s", "Stolen vCPUs, median / worst host"], (run.make_overview_row() for run in runs.values()))
    for run in (runs[name] for name in detailed_run_names):
        print(f"### {run.name}\n")
        run.print_phases()
        run.print_stages()
        run.print_resources()
        run.print_threads("validators' hosts", run.validators)
        run.print_threads("load hosts", run.load_hosts)
        run.print_hosts()
