"""Times the repair after a SIGKILL, three times, with 1 GB retained on each of five brokers.

Usage: repair_time.py HIVELANE [--idle]
"""
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from typing import Any

hivelane = sys.argv[1]
QUIET: dict[str, Any] = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}

with tempfile.TemporaryDirectory() as directory:
    state_path = directory + "/state.json"
    processes = [subprocess.Popen([hivelane, "dev", "--memory-limit", "4GiB", "--base-port", "0",
                                   "--state-file", state_path], **QUIET)]
    try:
        while not os.path.exists(state_path) and processes[0].poll() is None:
            time.sleep(0.1)
        nodes = json.load(open(state_path))["nodes"]
        admin = nodes[-1]["admin_address"]
        verify = [hivelane, "verify", "--server", ",".join(node["client_address"] for node in nodes[5:])]
        subprocess.run(verify + "--duration 22s --rate 1000 --payload-bytes 80000 --topics 4000 --joiners 0".split(),
                       check=True, **QUIET)
        load_command = ["true"] if "--idle" in sys.argv else verify + ["--duration", "75s"]
        load = subprocess.Popen(load_command, stderr=subprocess.DEVNULL)
        processes.append(load)
        for round_index in range(3):
            time.sleep(2)
            # The loss of the catalog's leader would add an election to the times.
            leader = json.load(urllib.request.urlopen(f"http://{admin}/v1/cluster/status"))["catalog"]["leader"]
            index = [number for number in range(5) if f"broker-{number}" != leader][round_index]
            os.kill(nodes[index]["pid"], signal.SIGKILL)
            killed_at, retained_mib = time.monotonic(), None
            times: dict[str, float] = {}
            while "copied" not in times:
                status = json.load(urllib.request.urlopen(f"http://{admin}/v1/cluster/status"))
                victim = status["nodes"][index]
                retained_mib = retained_mib or max(node.get("memory_bytes", 0) for node in status["nodes"]) >> 20
                # The dead members are deleted only after their replacements have become voters.
                events = {"down": victim["state"] == "down", "voting": victim["replica_count"] == 0}
                events["copied"] = events["voting"] and status["healthy"]
                for name, has_happened in events.items():
                    if has_happened:
                        times.setdefault(name, round(time.monotonic() - killed_at, 2))
                time.sleep(0.05)
            print(victim["name"], retained_mib, "MiB", "catalog leader", status["catalog"].get("leader"), times,
                  flush=True)
            processes.append(subprocess.Popen(nodes[index]["command"], **QUIET))
            subprocess.run([hivelane, "status", "--wait", "--admin", admin], check=True, **QUIET)
            time.sleep(1)
            subprocess.run([hivelane, "status", "--wait", "--admin", admin], check=True, **QUIET)
        print("load still running:", load.poll() is None, flush=True)
        load.wait()
    finally:
        for process in reversed(processes):
            process.terminate()
            process.wait()
