"""Flips one byte in the directory of the only surviving node, recovers the shard, and counts the intact records that remain."""
import shutil
import signal
import time

from damage_support import ACCOUNT, count_stored_memos, flip_byte, list_files, post_deposits, post_until_snapshot, print_files
from script_support import require
from server_cluster import Cluster


def damage_record(cluster, pattern, memo):
    paths = [path for path in list_files(cluster, 1, pattern) if memo[50:80] in path.read_bytes()]
    require(paths, f"no file with pattern={pattern} holds the record")
    for path in paths:
        flip_byte(path, path.read_bytes().index(memo[50:80]))


def prepare_damaged_snapshot(cluster, is_control):
    """Like the other prepare functions, returns the memos of the records that the damage does not affect."""
    memos = post_until_snapshot(cluster) + post_deposits(cluster, "late", 20)
    time.sleep(0.5)
    cluster.stop_nodes(1, 2, 3)
    if not is_control:
        for path in list_files(cluster, 1, "snapshot_0_*"):
            flip_byte(path, len(path.read_bytes().rstrip(b"\0")) - 20)
    return memos


def prepare_damaged_segment(cluster, is_control):
    memos = post_deposits(cluster, "wage", 200, 20000)
    time.sleep(35)  # Segments are synced every 30 s, which releases their entries from the WAL.
    cluster.stop_nodes(1, 2, 3, signal_number=signal.SIGTERM)
    if not is_control:
        damage_record(cluster, "*_0_*", memos[100])
    return memos[:80] + memos[120:]


def prepare_damaged_wal(cluster, is_control):
    memos = post_deposits(cluster, "wage", 70)
    time.sleep(0.5)
    cluster.stop_nodes(1, 2, 3)
    if not is_control:
        damage_record(cluster, "wal*", memos[20])
    return memos[:20] + memos[21:]


def check_intact_records(prepare_damage, is_online, is_control):
    with Cluster(3, 1, 3) as cluster:
        cluster.start_cluster()
        memos = prepare_damage(cluster, is_control)
        print_files(cluster, 1, "before the recovery")
        options = ("--all-shards", "--lost", "2,3", "--yes")
        if is_online:
            cluster.start_nodes(1)
            cluster.wait_until_loaded()
            time.sleep(3)
            print_files(cluster, 1, "after the start")
            result = cluster.run_command("unsafe-recover", *options, check=False)
        else:
            result = cluster.run_offline("unsafe-recover", cluster.get_data_directory(1), *options, check=False)
            cluster.start_nodes(1)
        print(f"unsafe-recover: exit code {result.returncode}\n{result.stdout}{result.stderr}")
        require(result.returncode == 0, "unsafe-recover failed")
        balance = cluster.get_balance(ACCOUNT)
        cluster.wait_until_replayable()
        cluster.open_shards()
        cluster.run_command("config", "set", "snapshotIntervalBytes", 65536)
        post_deposits(cluster, "new", 60, 10000)
        time.sleep(2)
        for node in (2, 3):
            shutil.rmtree(cluster.get_data_directory(node))
        cluster.stop_nodes(1, signal_number=signal.SIGTERM)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_loaded()
        time.sleep(3)
        generation = cluster.call_until_ok("/v1/shards/0")["generation"]
        cluster.stop_nodes(1, signal_number=signal.SIGTERM)
        print_files(cluster, 1, f"in generation={generation}")
        kept_count = max(min(balance, len(memos)), count_stored_memos(cluster, 1, memos))
        print(f"got balance={balance} and {kept_count} undamaged acknowledged records in the shard or in a file, "
              f"expected {len(memos)} records")
        return 0 if kept_count == len(memos) else 1
