#!/usr/bin/env python3
"""Prints the time breakdown of each result in the files of `targets.py --results`, or of `fencelog bench --json`."""

import fileinput
import json
import statistics
from typing import Any

NODE_FIGURES = ["computing", "sending", "waitingForProcessor", "waitingForInput", "ioCores", "onDisk", "cores"]


def format_stage(stage: dict[str, Any]) -> str:
    figures = [stage[name] for name in ["meanMs", "p50Ms", "p99Ms"] if stage[name] is not None]
    return f"{stage['name']}={'/'.join(f'{figure:.3g}' for figure in figures)}"


def format_node_figure(nodes: list[dict[str, float]], name: str) -> str:
    values = [node[name] for node in nodes]
    return f"{name}={statistics.median(values):.2f}/{max(values):.2f}"


def main() -> None:
    for result in map(json.loads, fileinput.input()):
        if breakdown := result.get("timeBreakdown"):
            print(f"{result['name']} at {result['achievedRate']}/s: p50Ms={result['p50Ms']} p99Ms={result['p99Ms']}")
            print("  mean/p50/p99 ms:", *map(format_stage, breakdown["stages"]))
            if nodes := breakdown["nodes"]:
                names = [name for name in NODE_FIGURES if name in nodes[0]]
                print("  median/highest node:", *(format_node_figure(nodes, name) for name in names))


if __name__ == "__main__":
    main()
