"""Rolls a test build with a further cluster version out under load, takes it back, rolls it out again, and finalizes it."""

import argparse
import json
import shutil
from collections.abc import Iterable
from pathlib import Path

from upgrade_check import FORMAT_VERSION, MAIN_CLASS, NODE_IDS, TIMEOUT_SECONDS, UpgradeCheck, open_check


class RollingCheck:
    """The commands and clients are those of `current` throughout."""

    def __init__(self, cluster: UpgradeCheck, current: Path, following: Path, formats_only: Path) -> None:
        self.cluster = cluster
        self.current = current
        self.following = following
        self.formats_only = formats_only

    def restart_nodes(self, library: Path, node_ids: Iterable[int]) -> None:
        for node_id in node_ids:
            self.cluster.stop_nodes([node_id])
            self.cluster.start_nodes(library, [node_id])
        self.cluster.wait_for_payments()

    def check_failure(self, expected_message: str, *arguments: object) -> None:
        log_file = self.cluster.directory / "refused.log"
        log_file.unlink(missing_ok=True)
        exit_code = self.cluster.start_java(self.current, "refused", MAIN_CLASS, *arguments).wait(TIMEOUT_SECONDS)
        assert exit_code != 0 and expected_message in log_file.read_text(), f"{arguments} exited with {exit_code}: {log_file.read_text()}"

    def check_machine_version_raised(self, *server: object) -> None:
        process = self.cluster.start_java(self.formats_only, "formats-only", MAIN_CLASS, *server)
        log_file = self.cluster.directory / "formats-only.log"
        self.cluster.wait_until("the refusal of the ledger's version", lambda: "this node supports at most" in log_file.read_text())
        process.kill()
        process.wait(TIMEOUT_SECONDS)

    def fetch_cluster_version(self) -> int:
        output = self.cluster.run_command(self.current, "upgrade", "status", "--json", "--servers", self.cluster.servers)
        return int(json.loads(output)["clusterVersion"])

    def upgrade_cluster(self) -> None:
        cluster = self.cluster
        finalization = ("upgrade", "finalize", "--servers", cluster.servers)
        cluster.start_cluster(self.current)
        cluster.start_keyed_engines(self.current)
        self.restart_nodes(self.following, NODE_IDS[:2])
        self.check_failure(f"nodes {list(NODE_IDS[2:])} do not support clusterVersion=2", *finalization)
        self.restart_nodes(self.following, NODE_IDS[2:])
        assert self.fetch_cluster_version() == 1 and cluster.has_format(FORMAT_VERSION), "a version rose before the finalization"

        # One of these stops by SIGTERM, and one by SIGKILL. Neither could serve if the ledger's version had risen.
        self.restart_nodes(self.current, NODE_IDS[:2])
        self.restart_nodes(self.following, NODE_IDS[:2])
        cluster.run_command(self.current, *finalization)
        cluster.wait_until("raised formats", lambda: cluster.has_format(FORMAT_VERSION + 1))
        assert self.fetch_cluster_version() == 2
        cluster.wait_for_payments()

        node_id = NODE_IDS[-1]
        server = ("server", "--config", cluster.config_file, "--node", node_id)
        cluster.stop_nodes([node_id])
        self.check_machine_version_raised(*server)
        self.check_failure("run the release that wrote it", *server)
        shutil.rmtree(cluster.directory / f"data-{node_id}")
        self.check_failure("the cluster has clusterVersion=2", *server)
        cluster.start_nodes(self.following, [node_id])
        cluster.wait_for_payments()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("current", type=Path, help="the directory with the jars of this release")
    parser.add_argument("following", type=Path, help="the directory with the jars of the test build")
    parser.add_argument("formats_only", type=Path, help="the same without the ledger's further version")
    arguments = parser.parse_args()
    with open_check(arguments.current) as cluster:
        RollingCheck(cluster, arguments.current, arguments.following, arguments.formats_only).upgrade_cluster()
        cluster.check_final_state(arguments.current)


if __name__ == "__main__":
    main()
