"""Barriers and round-trip probes among the hosts of one measurement. The hosts exchange only times, over UDP."""

import contextlib
import socket
import struct
import threading
import time
from collections.abc import Iterator
from typing import NamedTuple

# A barrier number and the sender's boot time. The reply repeats both, and adds the responder's boot time, its wall time,
# and the wall time at which it reached the barrier, or 0. All times are in microseconds.
REQUEST = struct.Struct("<qq")
REPLY = struct.Struct("<qqqqq")
BARRIER_TIMEOUT_S = 180
POLL_INTERVAL_S = 0.05


class RoundTrip(NamedTuple):
    host_index: int
    send_time_us: int
    remote_time_us: int
    duration_us: int


def get_boot_time_us() -> int:
    """Reads the clock of the validators' block events."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


class HostGroup:
    def __init__(self, hosts: list[str], own_host: str, port: int) -> None:
        self.hosts = hosts
        self.addresses = [(socket.gethostbyname(host), port) for host in hosts]
        self.arrival_times_us: dict[int, int] = {}
        self.responder = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.responder.bind(self.addresses[hosts.index(own_host)])
        threading.Thread(target=self.answer_requests, daemon=True).start()

    def answer_requests(self) -> None:
        while True:
            request, sender = self.responder.recvfrom(REQUEST.size)
            if len(request) != REQUEST.size or (sender[0], self.addresses[0][1]) not in self.addresses:
                continue
            barrier, send_time_us = REQUEST.unpack(request)
            self.responder.sendto(REPLY.pack(barrier, send_time_us, get_boot_time_us(), time.time_ns() // 1000,
                                             self.arrival_times_us.get(barrier, 0)), sender)

    def open_socket(self) -> socket.socket:
        requester = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        requester.bind((self.responder.getsockname()[0], 0))
        requester.settimeout(POLL_INTERVAL_S)
        return requester

    def wait_for_all(self) -> float:
        """Blocks until every host has made as many calls. Returns the last arrival's Unix time, equal on all hosts."""
        barrier = len(self.arrival_times_us) + 1
        self.arrival_times_us[barrier] = time.time_ns() // 1000
        arrivals: dict[tuple[str, int], int] = {}
        deadline = time.monotonic() + BARRIER_TIMEOUT_S
        with self.open_socket() as requester:
            while missing_addresses := [address for address in self.addresses if address not in arrivals]:
                if time.monotonic() > deadline:
                    raise SystemExit(f"{missing_addresses} did not reach barrier {barrier} in {BARRIER_TIMEOUT_S} s")
                for address in missing_addresses:
                    requester.sendto(REQUEST.pack(barrier, 0), address)
                with contextlib.suppress(TimeoutError):
                    while True:
                        reply, sender = requester.recvfrom(REPLY.size)
                        if arrival_time_us := REPLY.unpack(reply)[-1]:
                            arrivals[sender] = arrival_time_us
        return max(arrivals.values()) / 1e6

    @contextlib.contextmanager
    def probe_hosts(self, host_count: int, probes_per_second: int) -> Iterator[list[RoundTrip]]:
        """Probes the first `host_count` hosts in turn, open loop, and fills the list that it yields."""
        round_trips: list[RoundTrip] = []
        stop_event = threading.Event()

        def send_probes() -> None:
            index = 0
            while not stop_event.wait(1 / probes_per_second):
                index += 1
                requester.sendto(REQUEST.pack(0, get_boot_time_us()), self.addresses[index % host_count])

        def receive_replies() -> None:
            while not stop_event.is_set():
                with contextlib.suppress(TimeoutError):
                    reply, sender = requester.recvfrom(REPLY.size)
                    _, send_time_us, remote_time_us, _, _ = REPLY.unpack(reply)
                    round_trips.append(RoundTrip(self.addresses.index(sender), send_time_us, remote_time_us,
                                                 get_boot_time_us() - send_time_us))

        with self.open_socket() as requester:
            threads = [threading.Thread(target=target) for target in (send_probes, receive_replies)]
            for thread in threads:
                thread.start()
            try:
                yield round_trips
            finally:
                stop_event.set()
                for thread in threads:
                    thread.join()
