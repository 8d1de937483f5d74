"""Damages the key runs of shard 0 on all nodes, and follows docs/idempotency-keys.md#missing-keys."""
import os
import signal
import time

from script_support import SetupError, require, wait_until


def save_key_runs(cluster):
    cluster.run_command("backup", "create", "--to", cluster.root / "backups")  # Writes a snapshot and a key run.
    time.sleep(3)  # Compaction follows the snapshot.


def save_snapshots(cluster):
    """Appends records without idempotency keys until every node has a new snapshot, and so a run with all keys."""
    def has_new_snapshots():
        cluster.run_command("append", "--client-id", "filler", "filler", os.urandom(50000).hex())
        return all(set(cluster.get_data_directory(node).glob("snapshot_0_*")) - earlier_snapshots for node in cluster.node_ids)
    earlier_snapshots = set(cluster.root.glob("data-*/snapshot_0_*"))
    cluster.run_command("config", "set", "snapshotIntervalBytes", 65536)
    require(wait_until(has_new_snapshots, 60), "a node has no new snapshot after 60 s")
    cluster.run_command("config", "set", "snapshotIntervalBytes", 1 << 28)


def wait_until_compacted(cluster):
    """Requires one node and a trim of all records. A segment stays if it has taken an entry after the snapshot."""
    def has_segments():
        return any(path.name.startswith(("segment_0_", "open_0_")) for path in cluster.get_data_directory(1).iterdir())
    for _ in range(12):
        save_key_runs(cluster)
        if not has_segments():
            return
        # A backup takes another snapshot only after another trim. This record has no idempotency key.
        cluster.run_command("append", "--client-id", "filler", "filler", "00")
        cluster.trim_shard(0)
    raise SetupError("a segment remains after 12 trims")


def damage_key_runs(cluster, intact_runs=frozenset()):
    """Restarts all nodes, with cluster.checkout. Requires replica_count=1."""
    cluster.stop_nodes(*cluster.node_ids, signal_number=signal.SIGTERM)
    key_runs = set(cluster.root.glob("data-*/keys_0_*")) - intact_runs
    require(key_runs, "shard 0 has no key run")
    for path in key_runs:
        path.write_bytes(bytes(path.stat().st_size))
    cluster.start_nodes(*cluster.node_ids)
    cluster.call_until_ok("/v1/shards/0")


def abandon_keys(cluster):
    key_count = wait_until(lambda: cluster.find_leaders().get(0), 30)["keys"]["count"]
    command = ("keys", "reconcile", "--yes", "--shard", 0, "--abandon-before", key_count)
    require(wait_until(lambda: cluster.run_command(*command, check=False).returncode == 0, 30), f"{command} failed for 30 s")


def send_deposit(cluster, key, account, amount):
    return cluster.call_until_answered("/v1/ledger/deposits", {"idempotencyKey": key, "account": account, "amount": amount})
