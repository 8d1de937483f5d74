"""Damages the key runs of shard 0 on all nodes, and follows docs/idempotency-keys.md#missing-keys."""
import signal
import time

from recovery_cluster import require, wait_until


def save_key_runs(cluster):
    cluster.run_command("backup", "create", "--to", cluster.root / "backups")  # Writes a snapshot and a key run.
    time.sleep(3)  # Compaction follows the snapshot.


def damage_key_runs(cluster):
    """Restarts all nodes, with cluster.checkout. Requires replica_count=1."""
    cluster.stop_nodes(*cluster.node_ids, signal_number=signal.SIGTERM)
    key_runs = list(cluster.root.glob("data-*/keys_0_*"))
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
