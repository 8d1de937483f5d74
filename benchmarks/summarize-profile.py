#!/usr/bin/env python3
"""Sums collapsed stacks of `saturation.py --profile`, by thread and by the innermost method of fencelog.

Example: benchmarks/summarize-profile.py cpu-[1-9]*.txt --rate 300000 --thread loop
"""

import argparse
import collections
import fileinput
import re

from saturation import PROFILE_SECONDS, get_thread_kind


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="+")
    parser.add_argument("--rate", type=int, required=True, help="prints nanoseconds or bytes per transfer at this rate")
    parser.add_argument("--thread", default="", help="a prefix of the threads' names")
    parser.add_argument("--within", default="", help="counts only the stacks that contain this text")
    parser.add_argument("--inclusive", action="store_true", help="counts a stack for each of its methods")
    parser.add_argument("--limit", type=int, default=40)
    arguments = parser.parse_args()
    by_thread: collections.Counter[str] = collections.Counter()
    by_method: collections.Counter[str] = collections.Counter()
    for line in fileinput.input(arguments.files):
        stack, total = line.rsplit(" ", 1)
        thread, *frames = stack.split(";")
        if thread[1:].startswith(arguments.thread) and arguments.within in stack:
            by_thread[get_thread_kind(thread[1:])] += int(total)
            methods = [re.sub(r".*/|_\[.\]", "", frame) for frame in frames if frame.startswith("io/fencelog")]
            for method in set(methods) if arguments.inclusive else methods[-1:] or ["other"]:
                by_method[method] += int(total)
    transfer_count = arguments.rate * PROFILE_SECONDS
    print(f"total={sum(by_thread.values()) / transfer_count:.0f}")
    for totals, limit in [(by_thread, 10), (by_method, arguments.limit)]:
        print(*(f"{name}={total / transfer_count:.0f}" for name, total in totals.most_common(limit)))


if __name__ == "__main__":
    main()
