"""Plots the runs of `performance.sh density`. It needs matplotlib.

plot_density.py [RUNS.jsonl OUT.svg]   by default, journal/runs/density.svg from journal/runs/reports
"""

import json
import math
import sys
from pathlib import Path

import matplotlib.pyplot as plt

RUNS = Path(__file__).parent.parent / "journal" / "runs"
REPORTS = RUNS / "reports"
ROLLOUTS_PER_TASK = 16


def figure_of(name, unit=1):
    return lambda run: float(run.get(name, "nan")) / unit


def refused_percent(run):
    tries = run["admission"]
    return 100 - 100 * tries.get("admitted", 0) / sum(tries.values())


PANELS = [
    ("Group wait, s", "log", figure_of("group_wait_p99_ms", 1000)),
    (
        "Correct rollouts per core-hour",
        "linear",
        figure_of("correct_rollouts_per_core_hour"),
    ),
    (
        "Resume all, which group wait leaves out, s",
        "linear",
        figure_of("resume_all_ms", 1000),
    ),
    ("Tries for one more sandbox that were refused, %", "linear", refused_percent),
]


def main(source=REPORTS / "performance.jsonl", out=RUNS / "density.svg"):
    lines = [json.loads(line) for line in Path(source).read_text().splitlines()]
    runs = sorted((r for r in lines if r.get("admission")), key=lambda r: r["tasks"])
    floor = max((r for r in lines if "machine" in r), key=lambda r: r["tasks"])
    sizes = [run["tasks"] * ROLLOUTS_PER_TASK for run in runs]
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 9})
    figure, grid = plt.subplots(
        2, 2, figsize=(9.5, 6.5), layout="constrained", sharex=True
    )
    for axes, (title, scale, value) in zip(grid.flat, PANELS, strict=True):
        values = [value(run) for run in runs]
        axes.plot(sizes, values, "o-", clip_on=False, label="p99")
        for size, found in zip(sizes, values, strict=True):
            if not math.isfinite(found):
                at = axes.get_xaxis_transform()
                axes.text(size, 0.75, "cut off", ha="center", transform=at, rotation=90)
        axes.set(title=title, yscale=scale, xticks=sizes)
        axes.yaxis.set_major_formatter("{x:g}")
        axes.grid(alpha=0.3)
        if scale == "linear":
            axes.set_ylim(0, 1.1 * max(filter(math.isfinite, [1, *values])))
    medians = list(map(figure_of("group_wait_p50_ms", 1000), runs))
    grid.flat[0].plot(sizes, medians, "o:", label="p50")
    grid.flat[0].axhline(
        floor["floor_p99_ms"] / 1000,
        color="grey",
        linestyle="--",
        label=f"p99 floor of {floor['tasks']} tasks",
    )
    grid.flat[0].legend(loc="upper center", frameon=False)
    figure.suptitle(f"{runs[0]['commit']}, {runs[0]['store']}. Each dot is one run.")
    figure.supxlabel(
        "Sandboxes on one host of 16 GiB, at 16 a task. "
        "Extra groups and branches add about a fifth.",
        fontsize=9,
    )
    figure.savefig(out, metadata={"Date": None})


if __name__ == "__main__":
    main(*sys.argv[1:])
