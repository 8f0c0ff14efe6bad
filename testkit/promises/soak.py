"""Runs the reference workload beside daily tags and user deletions. Exits with 1 on a wrong answer."""

import argparse
import csv
import random
import re
import secrets
import subprocess
import sys
import time
from collections import Counter
from itertools import count
from pathlib import Path
from typing import Any

from transport import send_request, send_until_success

POPULATION_SIZE = 200_000
RETAINED_DAY_COUNT = 10
STEP_SECONDS = 0.2
VISITS_PER_STEP = 500
DELETIONS_PER_STEP = 20
# docs/retention.md: the drop follows within 60 s, and an election delays it by up to 10 s.
MAX_RETENTION_DELAY_SECONDS = 70
METRIC_NAMES = (
    "process_resident_memory_bytes",
    "orthant_resident_bytes",
    "orthant_resident_used_bytes",
    "jvm_memory_committed_bytes",
    "jvm_gc_live_data_size_bytes",
    "jvm_buffer_memory_used_bytes",
    "jvm_threads_live_threads",
    "process_files_open_files",
    "orthant_replicas",
    "orthant_segment_bytes",
    "disk_free_bytes",
)


class ChurnClient:
    """Writes one request at a time and retries it, so each count has exactly one right value."""

    def __init__(self, urls: list[str], day_seconds: float) -> None:
        self.urls = urls
        self.day_seconds = day_seconds
        self.max_idle_seconds = round(RETAINED_DAY_COUNT * day_seconds)
        self.prefix = f"soak-{secrets.token_hex(3)}/"
        self.sequences = count(1)
        self.user_ids = [random.getrandbits(63) for _ in range(POPULATION_SIZE)]
        self.visitors_by_tag: dict[str, set[int]] = {}
        self.last_add_times: dict[str, tuple[float, float]] = {}
        self.saved_counts: dict[str, int] = {}
        self.totals: Counter[str] = Counter()
        self.fetch_json(
            "/v1/admin/retention", {"prefix": self.prefix + "visited:", "max_idle_seconds": self.max_idle_seconds}
        )

    def fetch_json(self, path: str, body: object = None) -> Any:
        return send_until_success(random.choice(self.urls), path, body).parse_json()

    def send_write(self, path: str, body: dict[str, object]) -> Any:
        return self.fetch_json(path, {**body, "producer_id": self.prefix, "sequence": next(self.sequences)})

    def compare_answer(self, description: str, actual: object, expected: object) -> None:
        self.totals["checks"] += 1
        if actual != expected:
            self.totals["violations"] += 1
            print(f"VIOLATION {description}: got {actual}, expected {expected}", flush=True)

    def run_day(self, day: int) -> None:
        self.rotate_saved_tags(day)
        tag = f"{self.prefix}visited:{day}"
        self.visitors_by_tag[tag] = set()
        deadline = time.monotonic() + self.day_seconds
        while (start_time := time.monotonic()) < deadline:
            visitors = random.sample(self.user_ids, VISITS_PER_STEP)
            self.send_write("/v1/updates", {"updates": [{"op": "add", "tag": tag, "user_ids": visitors}]})
            self.visitors_by_tag[tag].update(visitors)
            self.last_add_times[tag] = start_time, time.monotonic()
            self.replace_users()
            actual = self.fetch_json("/v1/count", {"expression": tag})["count"]
            self.compare_answer(tag, actual, len(self.visitors_by_tag[tag]))
            time.sleep(max(0, start_time + STEP_SECONDS - time.monotonic()))
        self.check_tags()

    def rotate_saved_tags(self, day: int) -> None:
        """Saves about a quarter of the benchmark's users, none of whom is ever deleted."""
        tag = f"{self.prefix}saved:{day}"
        body: dict[str, object] = {"tag": tag, "expression": f"t{random.randrange(15, 25)}"}
        self.saved_counts[tag] = self.send_write("/v1/tags/save", body)["count"]
        if len(self.saved_counts) > RETAINED_DAY_COUNT:
            oldest_tag = next(iter(self.saved_counts))
            self.send_write("/v1/tags/drop", {"tag": oldest_tag})
            del self.saved_counts[oldest_tag]
            self.totals["dropped tags"] += 1

    def replace_users(self) -> None:
        indexes = random.sample(range(POPULATION_SIZE), DELETIONS_PER_STEP)
        deleted_ids = [self.user_ids[index] for index in indexes]
        self.send_write("/v1/users/delete", {"user_ids": deleted_ids})
        self.totals["deleted users"] += len(deleted_ids)
        for visitors in self.visitors_by_tag.values():
            visitors.difference_update(deleted_ids)
        for index in indexes:
            self.user_ids[index] = random.getrandbits(63)

    def list_tag_counts(self, prefix: str) -> dict[str, int]:
        listing = self.fetch_json(f"/v1/tags?prefix={prefix}&limit=100000&timeout_ms=15000")
        return {entry["tag"]: entry["count"] for entry in listing["tags"]}

    def check_tags(self) -> None:
        start_time = time.monotonic()
        actual_counts = self.list_tag_counts(self.prefix)
        for tag, (add_start_time, add_end_time) in list(self.last_add_times.items()):
            if tag in actual_counts:
                is_overdue = start_time - add_end_time > self.max_idle_seconds + MAX_RETENTION_DELAY_SECONDS
                self.compare_answer(f"{tag} is overdue", is_overdue, False)
            else:
                is_idle = time.monotonic() - add_start_time >= self.max_idle_seconds
                self.compare_answer(f"{tag} was idle when it expired", is_idle, True)
                del self.last_add_times[tag], self.visitors_by_tag[tag]
                self.totals["expired tags"] += 1
        expected_counts = self.saved_counts | {tag: len(visitors) for tag, visitors in self.visitors_by_tag.items()}
        for tag in actual_counts | expected_counts:
            self.compare_answer(tag, actual_counts.get(tag), expected_counts.get(tag))


def fetch_metrics(url: str) -> list[int]:
    """Returns the value of each of METRIC_NAMES, summed over its labels."""
    text = send_request(url, "/metrics").body.decode()
    matches = (re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE) for name in METRIC_NAMES)
    return [round(sum(map(float, values))) for values in matches]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 testkit/promises/soak.py", description=__doc__)
    parser.add_argument("--url", required=True, help="comma-separated URLs of all nodes, after `orthant bench load`")
    parser.add_argument("--work-dir", type=Path, required=True, help="a new directory for nodes.csv and result.json")
    parser.add_argument("--duration", type=int, default=3600, help="seconds of load (default: %(default)s)")
    parser.add_argument("--day", type=float, default=20, help="seconds per daily tag (default: %(default)s)")
    parser.add_argument("--counts-per-second", type=int, default=100, help="(default: %(default)s)")
    parser.add_argument("--updates-per-second", type=int, default=500_000, help="(default: %(default)s)")
    parser.add_argument("--program", type=Path, default=Path(__file__).resolve().parents[2] / "bin" / "orthant")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    arguments.work_dir.mkdir(parents=True)
    urls = arguments.url.split(",")
    result_file = arguments.work_dir / "result.json"
    command = [arguments.program, "bench", "run", "--url", arguments.url, "--defer-check", "--output", result_file]
    for option in ("duration", "counts-per-second", "updates-per-second"):
        command.append(f"--{option}={vars(arguments)[option.replace('-', '_')]}")
    client = ChurnClient(urls, arguments.day)
    start_time = time.monotonic()
    with (arguments.work_dir / "nodes.csv").open("w", buffering=1) as file, subprocess.Popen(command) as benchmark:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(("seconds", "url", "pair_count", *METRIC_NAMES))
        try:
            days = count(1)
            while benchmark.poll() is None:
                client.run_day(next(days))
                pair_count = sum(client.list_tag_counts("t").values())
                seconds = round(time.monotonic() - start_time)
                writer.writerows((seconds, url, pair_count, *fetch_metrics(url)) for url in urls)
        finally:
            benchmark.terminate()
    print(f"churn: {dict(client.totals)}; the remaining check needs no cluster", flush=True)
    exit_code = benchmark.returncode or subprocess.call([arguments.program, "bench", "check", result_file])
    return 1 if exit_code or client.totals["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
