#!/usr/bin/env python3
"""Plots result files of `orthant bench run --output`. Needs matplotlib and NumPy."""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from numpy.typing import NDArray

FORMAT_VERSION = 1
BUCKET_SECONDS = 0.25
# A failed request is drawn at the clients' timeout, since a log axis has no infinity.
FAILED_MILLIS = 5000.0
LIMIT_MILLIS = 1000.0
PERCENTILES = (50, 99)

Json = dict[str, Any]


@dataclass(frozen=True)
class Samples:
    """The requests of one kind after the warm-up."""

    scheduled_seconds: NDArray[np.float64]
    latency_millis: NDArray[np.float64]

    def compute_percentile(self, percentile: float) -> float:
        if self.latency_millis.size == 0:
            return float("nan")
        return float(np.percentile(self.latency_millis, percentile, method="inverted_cdf"))

    def select_window(self, from_seconds: float, to_seconds: float) -> "Samples":
        mask = (self.scheduled_seconds >= from_seconds) & (self.scheduled_seconds < to_seconds)
        return Samples(self.scheduled_seconds[mask], self.latency_millis[mask])


def read_result(path: Path) -> Json:
    result: Json = json.loads(path.read_text(encoding="utf-8"))
    if result.get("format_version") != FORMAT_VERSION:
        raise SystemExit(f"{path} has format_version {result.get('format_version')}, expected {FORMAT_VERSION}")
    return result


def read_samples(measurement: Json, kind: str) -> Samples:
    samples = measurement["samples"].get(kind, {"scheduled_micros": [], "latency_micros": []})
    latency = np.array(samples["latency_micros"], dtype=np.float64) / 1e3
    scheduled = np.array(samples["scheduled_micros"], dtype=np.float64) / 1e6
    return Samples(scheduled, np.where(latency < 0, FAILED_MILLIS, latency)).select_window(0, np.inf)


def format_latency_axes(axes: Axes, label: str) -> None:
    axes.set_yscale("log")
    axes.set_ylabel(label)
    axes.axhline(LIMIT_MILLIS, color="black", linestyle=":", linewidth=1)
    axes.grid(alpha=0.3)
    axes.legend(loc="upper right", fontsize="small")


def plot_timeline(results: list[Json]) -> Figure:
    """Latency by scheduled time. Measurements follow each other without the gaps between them."""
    figure, all_axes = plt.subplots(2, sharex=True, figsize=(11, 5.5), layout="constrained")
    offset = 0.0
    for result in results:
        for measurement in result["measurements"]:
            duration = measurement["settings"]["duration_seconds"]
            starts = np.arange(0, duration, BUCKET_SECONDS, dtype=np.float64)
            for axes, kind in zip(all_axes, ("COUNT", "UPDATE"), strict=True):
                samples = read_samples(measurement, kind)
                buckets = [samples.select_window(start, start + BUCKET_SECONDS) for start in starts]
                for index, percentile in enumerate(PERCENTILES):
                    values = [bucket.compute_percentile(percentile) for bucket in buckets]
                    label = f"p{percentile}" if offset == 0 else None
                    axes.plot(offset + starts, values, color=f"C{index}", linewidth=1, label=label)
            shade_events(list(all_axes), result["events"], measurement, offset)
            offset += duration
    format_latency_axes(all_axes[0], "count latency, ms")
    format_latency_axes(all_axes[1], "update latency, ms")
    all_axes[1].set_xlabel("scheduled send time, s")
    return figure


def shade_events(all_axes: list[Axes], events: list[Json], measurement: Json, offset: float) -> None:
    duration = measurement["settings"]["duration_seconds"]
    for event in events:
        from_seconds = max(0, event["from_epoch_seconds"] - measurement["start_epoch_seconds"])
        to_seconds = min(duration, event["to_epoch_seconds"] - measurement["start_epoch_seconds"])
        if from_seconds < to_seconds:
            for axes in all_axes:
                axes.axvspan(offset + from_seconds, offset + to_seconds, color="gray", alpha=0.2)
            transform = all_axes[0].get_xaxis_transform()
            all_axes[0].text(offset + from_seconds, 1.02, event["name"], transform=transform, size=8, rotation=30)


def plot_latency_curve(measurements: list[Json], positions: list[float], label: str) -> Figure:
    figure, (latency_axes, rate_axes) = plt.subplots(1, 2, figsize=(11, 4), layout="constrained")
    order = sorted(range(len(positions)), key=positions.__getitem__)
    samples = [read_samples(measurements[index], "COUNT") for index in order]
    sorted_positions = sorted(positions)
    for percentile in PERCENTILES:
        values = [sample.compute_percentile(percentile) for sample in samples]
        latency_axes.plot(sorted_positions, values, marker="o", label=f"p{percentile}")
    format_latency_axes(latency_axes, "count latency, ms")
    rate_axes.plot(sorted_positions, [compute_goodput(measurements[index]) for index in order], marker="o")
    rate_axes.set_ylabel("answered counts/s")
    rate_axes.set_ylim(bottom=0)
    rate_axes.grid(alpha=0.3)
    for axes in (latency_axes, rate_axes):
        axes.set_xlabel(label)
    return figure


def compute_goodput(measurement: Json) -> float:
    samples = read_samples(measurement, "COUNT")
    duration: float = measurement["settings"]["duration_seconds"]
    is_in_time = samples.scheduled_seconds + samples.latency_millis / 1e3 < duration
    return int(np.count_nonzero(is_in_time & (samples.latency_millis != FAILED_MILLIS))) / duration


def list_measurements(results: list[Json]) -> list[Json]:
    return [measurement for result in results for measurement in result["measurements"]]


def plot_rates(results: list[Json]) -> Figure:
    """Latency and goodput by offered rate."""
    measurements = list_measurements(results)
    rates = [measurement["settings"]["counts_per_second"] for measurement in measurements]
    return plot_latency_curve(measurements, rates, "offered counts/s")


def plot_scaling(results: list[Json]) -> Figure:
    """Latency at the rates that all files share, and the highest goodput, by node count. Each file is one cluster."""
    figure, (latency_axes, rate_axes) = plt.subplots(1, 2, figsize=(11, 4), layout="constrained")
    runs = sorted((result["measurements"] for result in results), key=lambda run: len(run[0]["nodes"]))
    node_counts = [len(run[0]["nodes"]) for run in runs]
    # The last measurement at a rate has the warmest nodes.
    by_rate = [{measurement["settings"]["counts_per_second"]: measurement for measurement in run} for run in runs]
    for index, rate in enumerate(sorted(set(by_rate[0]).intersection(*by_rate))):
        for percentile, style in zip(PERCENTILES, ("o--", "o-"), strict=True):
            values = [read_samples(run[rate], "COUNT").compute_percentile(percentile) for run in by_rate]
            latency_axes.plot(node_counts, values, style, color=f"C{index}", label=f"p{percentile}, {rate:.0f}/s")
    format_latency_axes(latency_axes, "count latency, ms")
    latency_axes.legend(loc="upper center", ncols=3, fontsize="small", bbox_to_anchor=(0.5, 1.16))
    rate_axes.plot(node_counts, [max(map(compute_goodput, run)) for run in runs], marker="o")
    rate_axes.set(ylabel="most answered counts/s", ylim=(0, 1.2 * rate_axes.get_ylim()[1]))
    rate_axes.grid(alpha=0.3)
    for axes in (latency_axes, rate_axes):
        axes.set(xlabel="nodes", xticks=node_counts)
    return figure


def plot_nodes(results: list[Json]) -> Figure:
    """The resource use of each node in the last measurement, against the median."""
    nodes = list_measurements(results)[-1]["nodes"]
    labels = {"cpu_cores": "CPU, cores", "heap_megabytes": "heap, MB", "sent_megabytes_per_second": "sent, MB/s"}
    figure, all_axes = plt.subplots(1, len(labels), figsize=(11, 3.2), layout="constrained")
    for axes, (field, label) in zip(all_axes, labels.items(), strict=True):
        values = sorted((node[field] for node in nodes), reverse=True)
        axes.bar(range(1, len(values) + 1), values, width=1)
        axes.axhline(float(np.median(values)), color="black", linewidth=1, label="median")
        axes.set(xlabel="nodes, busiest first", ylabel=label)
        axes.legend(loc="lower right")
    return figure


def main() -> None:
    plots = {"timeline": plot_timeline, "rates": plot_rates, "scaling": plot_scaling, "nodes": plot_nodes}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--output", required=True, type=Path, help="a .png or .svg file")
    arguments = parser.parse_args()
    plots[arguments.plot]([read_result(path) for path in arguments.files]).savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()
