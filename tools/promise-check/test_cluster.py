"""The times that the check reads from processes."""

import subprocess
import time
import unittest

from promise_check.cluster import read_start_time

CLOCK_TOLERANCE_SECONDS = 0.1


class StartTimeTest(unittest.TestCase):
    def test_start_time_precedes_its_reading(self) -> None:
        earliest = time.monotonic()
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
            latest = time.monotonic()
            time.sleep(0.5)
            read_begin = time.monotonic()
            start = read_start_time(process.pid)
            tolerance = CLOCK_TOLERANCE_SECONDS + time.monotonic() - read_begin
        self.assertGreater(start, earliest - tolerance)
        self.assertLess(start, latest + tolerance)
