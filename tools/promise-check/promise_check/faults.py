"""The faults. Each one takes the five nodes in random order, and ends before it returns."""

import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from itertools import combinations, permutations, product
from random import Random

from .cluster import Cluster, wait_until

Fault = Callable[[list[int]], None]


class FaultInjector:
    def __init__(self, cluster: Cluster, random: Random) -> None:
        self._cluster = cluster
        self._random = random

    def inject_faults(self, duration_seconds: float) -> None:
        """Runs shuffled rounds of all faults. The next fault may start while restarted nodes still recover."""
        faults: list[Fault] = [
            self.kill_minority,
            self.terminate_minority,
            self.pause_minority,
            self.kill_all,
            self.kill_majority,
            self.pause_majority,
            self.isolate_minority,
            self.swap_majority,
            self.cut_one_direction,
            self.drop_frames,
            self.delay_disk,
            self.wipe_minority,
            self.wipe_while_others_lag,
            self.roll_back_minority,
            self.lose_only_reachable_copy,
            self.replace_node,
            self.grow_and_shrink,
            *([self.isolate_zone] * 2 if self._cluster.history.has_zones else []),
        ]
        start = time.monotonic()
        remaining_faults: list[Fault] = []
        while (elapsed_seconds := time.monotonic() - start) < duration_seconds:
            remaining_faults = remaining_faults or self._random.sample(faults, len(faults))
            fault, nodes = remaining_faults.pop(), self._random.sample(self._cluster.nodes, 5)
            print(f"{elapsed_seconds:6.1f} s: {fault.__name__} nodes={nodes}", file=sys.stderr)
            fault(nodes)
            time.sleep(self._random.choice([0, 1, 6]))

    def upgrade_nodes(self) -> None:
        """Lets the old release store records, keys and a backup. Then restarts all nodes together on this checkout."""
        cluster = self._cluster
        self.kill_minority(self._random.sample(cluster.nodes, 5))
        wait_until("two backups have succeeded", lambda: len(cluster.history.select_successes("backup")) >= 2)
        cluster.wait_until_healthy()
        print("upgrade_nodes", file=sys.stderr)
        with cluster.record_restart_outage(cluster.nodes), cluster.stop_nodes(cluster.nodes, signal.SIGTERM):
            cluster.switch_release()
        cluster.wait_until_healthy()

    def inject_heavy_load_faults(self) -> None:
        """Has a trim, a SIGKILL of all nodes and a wipe of a minority occur while every node is under heavy load."""
        cluster = self._cluster
        nodes = self._random.sample(cluster.nodes, 5)
        print(f"inject_heavy_load_faults nodes={nodes}", file=sys.stderr)
        cluster.heavy_load_requested.set()
        cluster.wait_until_heavy_load()
        wait_until("a trim occurs under heavy load", lambda: "trims" in cluster.history.load_events)
        self.kill_all(nodes)
        cluster.wait_until_healthy()
        cluster.wait_until_heavy_load()
        self.wipe_minority(nodes)
        cluster.heavy_load_requested.clear()

    def kill_minority(self, nodes: list[int]) -> None:
        with self._cluster.stop_nodes(self._choose_minority(nodes)):
            self._sleep_randomly()

    def terminate_minority(self, nodes: list[int]) -> None:
        with self._cluster.stop_nodes(self._choose_minority(nodes), signal.SIGTERM):
            self._sleep_randomly()

    def pause_minority(self, nodes: list[int]) -> None:
        with self._cluster.pause_nodes(self._choose_minority(nodes)):
            time.sleep(self._random.choice([0.3, 10]))

    def kill_all(self, nodes: list[int]) -> None:
        with self._cluster.record_restart_outage(nodes), self._cluster.stop_nodes(nodes):
            pass

    def kill_majority(self, nodes: list[int]) -> None:
        with self._cluster.record_restart_outage(nodes[:3]), self._cluster.stop_nodes(nodes[:3]):
            self._expect_refusals(nodes[3:], 2)

    def pause_majority(self, nodes: list[int]) -> None:
        with self._cluster.record_interval("outage"), self._cluster.pause_nodes(nodes[:3]):
            self._expect_refusals(nodes[3:], 3)

    def isolate_minority(self, nodes: list[int]) -> None:
        with self._isolate_nodes(self._choose_minority(nodes)):
            self._sleep_randomly()

    def isolate_zone(self, nodes: list[int]) -> None:
        get_zone = self._cluster.get_zone
        with self._isolate_nodes([node for node in nodes if get_zone(node) == get_zone(nodes[0])]):
            self._sleep_randomly()

    def swap_majority(self, nodes: list[int]) -> None:
        """Commits on three nodes and kills them. Only one of them then joins the two that missed those writes."""
        with self._cluster.record_interval("outage"), self._isolate_nodes(nodes[3:]):
            time.sleep(2)
            with self._cluster.stop_nodes(nodes[:3]):
                pass
        with self._cluster.pause_nodes(nodes[:2]):
            time.sleep(7)

    def cut_one_direction(self, nodes: list[int]) -> None:
        senders, receivers = self._random.sample([nodes[:1], nodes[1:]], 2)
        with self._cluster.impair_links(product(senders, receivers), drop_percent=100):
            time.sleep(7)

    def drop_frames(self, nodes: list[int]) -> None:
        with self._cluster.impair_links(permutations(nodes, 2), drop_percent=5, delay_millis=10):
            self._sleep_randomly()

    def delay_disk(self, nodes: list[int]) -> None:
        with self._cluster.delay_disk(nodes[0], self._random.choice([30, 1500])):
            self._sleep_randomly()

    def wipe_minority(self, nodes: list[int]) -> None:
        self._cluster.wait_until_healthy()
        minority = self._choose_minority(nodes)
        with self._cluster.stop_nodes(minority):
            for node in minority:
                self._cluster.wipe_data(node)
        self._cluster.wait_until_healthy()

    def wipe_while_others_lag(self, nodes: list[int]) -> None:
        """Commits a heavy load on three nodes. A minority loses its data as the other two start to catch up."""
        cluster, wiped_nodes = self._cluster, self._choose_minority(nodes)
        cluster.wait_until_healthy()
        with self._isolate_nodes(nodes[3:]):
            cluster.heavy_load_requested.set()
            time.sleep(4)
            cluster.heavy_load_requested.clear()
        time.sleep(self._random.choice([0, 0.2, 0.5]))
        with cluster.stop_nodes(wiped_nodes):
            for node in wiped_nodes:
                cluster.wipe_data(node)
        cluster.wait_until_healthy()

    def roll_back_minority(self, nodes: list[int]) -> None:
        self.roll_back_nodes(self._choose_minority(nodes), keep_identity=self._random.random() < 0.7)

    def roll_back_nodes(self, nodes: list[int], keep_identity: bool) -> None:
        self._back_up_nodes(nodes)
        time.sleep(4)
        with self._cluster.stop_nodes(nodes):
            for node in nodes:
                self._cluster.restore_data(node, keep_identity)
        self._cluster.wait_until_healthy()

    def lose_only_reachable_copy(self, nodes: list[int]) -> None:
        """Commits on three nodes. Two stay down and one loses its data, so the running majority must not serve."""
        cluster, restore = self._cluster, self._random.random() < 0.5
        cluster.wait_until_healthy()
        if restore:
            self._back_up_nodes(nodes[2:3])
        with cluster.record_restart_outage(nodes[:2]), ExitStack() as partition:
            partition.enter_context(self._isolate_nodes(nodes[3:]))
            time.sleep(2)
            with cluster.stop_nodes(nodes[:2]):
                with cluster.stop_nodes(nodes[2:3]):
                    (cluster.restore_data if restore else cluster.wipe_data)(nodes[2])
                    partition.close()
                self._expect_refusals(nodes[2:], 6)
        cluster.wait_until_healthy()

    def replace_node(self, nodes: list[int]) -> None:
        """Replaces one node while another is down."""
        self._cluster.wait_until_healthy()
        with self._cluster.stop_nodes(nodes[1:2]):
            self._cluster.replace_node(nodes[0])
        self._cluster.wait_until_healthy()

    def grow_and_shrink(self, nodes: list[int]) -> None:
        """Adds two nodes in one change, and removes two of the seven in another. One node is killed during each."""
        cluster = self._cluster

        def kill_node() -> None:
            time.sleep(self._random.uniform(2, 8))
            with cluster.stop_nodes(nodes[:1]):
                self._sleep_randomly()

        cluster.wait_until_healthy()
        cluster.add_nodes(2, kill_node)
        cluster.wait_until_healthy()
        pairs = [
            list(pair)
            for pair in combinations(cluster.nodes, 2)
            if nodes[0] not in pair and cluster.survives_zone_loss([node for node in cluster.nodes if node not in pair])
        ]
        cluster.remove_nodes(self._random.choice(pairs), kill_node)
        cluster.wait_until_healthy()

    @contextmanager
    def _isolate_nodes(self, minority: list[int]) -> Iterator[None]:
        """Drops the frames between `minority` and the other nodes, or holds them and delivers them afterwards."""
        majority = [node for node in self._cluster.nodes if node not in minority]
        links = [*product(minority, majority), *product(majority, minority)]
        action, drop_percent = self._random.choice([("IMPAIR", 100), ("HOLD", 0)])
        with (
            self._cluster.impair_links(links, action, drop_percent),
            self._cluster.record_interval("no_quorum", minority),
        ):
            yield

    def _back_up_nodes(self, nodes: list[int]) -> None:
        self._cluster.wait_until_healthy()
        with self._cluster.pause_nodes(nodes):
            for node in nodes:
                self._cluster.back_up_data(node)

    def _expect_refusals(self, nodes: list[int], duration_seconds: float) -> None:
        with self._cluster.record_interval("no_quorum", nodes):
            time.sleep(duration_seconds)

    def _choose_minority(self, nodes: list[int]) -> list[int]:
        return nodes[: self._random.randint(1, 2)]

    def _sleep_randomly(self) -> None:
        time.sleep(self._random.choice([0.5, 2, 7]))
