"""Reads the Linux counters that show where a host's time goes."""

import collections
import contextlib
import os
import pathlib
import re

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def read_proc(name: str) -> str:
    return pathlib.Path("/proc", name).read_text()


def describe_processor() -> str:
    text = read_proc("cpuinfo")
    name, family, model = (re.findall(rf"^{field}\s*: (.*)", text, re.MULTILINE)[0]
                           for field in ["model name", "cpu family", "model"])
    return f"{name} ({family}/{model}), {'IFMA' if 'avx512ifma' in text else 'no IFMA'}"


def add_thread_counters(counters: dict[str, float]) -> None:
    """Sums the threads of each name. A thread that exits takes its counts with it."""
    for directory in pathlib.Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, fields = (directory / "stat").read_text().partition("(")[2].rsplit(")", maxsplit=1)
            name = re.sub(r"[-/_ ]?\d*$", "", name.partition("/")[0])
            run_ns, queue_ns, slice_count = map(int, (directory / "schedstat").read_text().split())
            counters[f"thread/{name}/run_s"] += run_ns / 1e9
            counters[f"thread/{name}/queue_s"] += queue_ns / 1e9
            counters[f"thread/{name}/slices"] += slice_count
            counters[f"thread/{name}/kernel_s"] += int(fields.split()[12]) * TICK_S


def add_network_counters(counters: dict[str, float]) -> None:
    for line in read_proc("net/dev").splitlines()[2:]:
        interface, values = line.split(":")
        for name, index in [("received_bytes", 0), ("received_packets", 1), ("sent_bytes", 8), ("sent_packets", 9)]:
            counters[f"link/{interface.strip()}/{name}"] = int(values.split()[index])
    tcp_names, tcp_values = (line.split()[1:] for line in read_proc("net/snmp").splitlines() if line.startswith("Tcp:"))
    counters["tcp/retransmissions"] = int(tcp_values[tcp_names.index("RetransSegs")])


def read_counters() -> dict[str, float]:
    counters: dict[str, float] = collections.defaultdict(float)
    for state, tick_count in zip(CPU_STATES, read_proc("stat").split()[1:]):
        counters[f"cpu/{state}_s"] = int(tick_count) * TICK_S
    for fields in map(str.split, read_proc("diskstats").splitlines()):
        counters[f"disk/{fields[2]}/written_bytes"] = int(fields[9]) * 512
        counters[f"disk/{fields[2]}/busy_s"] = int(fields[12]) / 1000
    add_network_counters(counters)
    add_thread_counters(counters)
    return counters
