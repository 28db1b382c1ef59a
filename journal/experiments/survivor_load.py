"""Measures the load on each survivor before and after a broker crash, with repair turned off.

Usage: survivor_load.py HIVELANE HIVELANE_BENCH
"""
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from typing import Any

hivelane, bench = sys.argv[1:]
WINDOW_SECONDS = 6
METRICS = {"bytes": "socket_bytes_total", "calls": "socket_calls_total", "busy": "loop_busy_seconds_total"}


def read_counters(node: dict[str, Any]) -> tuple[dict[str, float], float]:
    text = urllib.request.urlopen(f"http://{node['admin_address']}/metrics").read().decode()
    counters = {key: sum(map(float, re.findall(rf"^hivelane_{name}\S* (\S+)", text, re.M)))
                for key, name in METRICS.items()}
    return counters, time.monotonic()


def measure_rates(nodes: list[dict[str, Any]]) -> list[dict[str, float]]:
    start = [read_counters(node) for node in nodes]
    time.sleep(WINDOW_SECONDS)
    end = [read_counters(node) for node in nodes]
    return [{key: (b[key] - a[key]) / (end_time - start_time) for key in a}
            for (a, start_time), (b, end_time) in zip(start, end)]


def print_increase(label: str, before: list[dict[str, float]], after: list[dict[str, float]]) -> None:
    for key in METRICS:
        ratios = [b[key] / a[key] for a, b in zip(before, after)]
        label += f"  {key}: max {max(ratios) - 1:+.1%} median {statistics.median(ratios) - 1:+.1%}"
    print(label, flush=True)


with tempfile.TemporaryDirectory() as directory:
    state_path = directory + "/state.json"
    processes = [subprocess.Popen([hivelane, "dev", "--brokers", "60", "--machines", "20", "--base-port", "0",
                                   "--state-file", state_path, "--", "--repair-delay", "1h"],
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)]
    try:
        while not os.path.exists(state_path) and processes[0].poll() is None:
            time.sleep(0.1)
        nodes = json.load(open(state_path))["nodes"]
        brokers, gateways = nodes[:60], nodes[60:]
        wait_command = [hivelane, "status", "--wait", "--timeout", "1m", "--admin", gateways[0]["admin_address"]]
        subprocess.run(wait_command, check=True, capture_output=True)
        load = subprocess.Popen([bench, "run", os.path.dirname(__file__) + "/uniform.toml", "--json", "--server",
                                 ",".join(node["client_address"] for node in gateways)],
                                stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        processes.append(load)
        time.sleep(8)
        first, before = measure_rates(brokers), measure_rates(brokers)
        print("mean per broker and second:",
              {key: round(statistics.mean(rates[key] for rates in before), 3) for key in METRICS})
        print_increase("no crash ", first, before)
        for victim in (nodes[17], nodes[34]):
            index = brokers.index(victim)
            before = measure_rates(brokers)
            del brokers[index], before[index]
            os.kill(victim["pid"], signal.SIGKILL)
            time.sleep(1.5)
            print_increase(victim["name"], before, measure_rates(brokers))
            processes.append(subprocess.Popen(victim["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            subprocess.run(wait_command, check=True, capture_output=True)
            brokers.append(victim | {"pid": processes[-1].pid})
        report = json.loads(load.communicate()[0].splitlines()[-1])
        print({key: value for key, value in report.items() if not isinstance(value, (dict, list))})
    finally:
        for process in reversed(processes):
            process.terminate()
            process.wait()
