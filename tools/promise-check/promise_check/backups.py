"""Takes backups during the faults, and records the state of clusters that are restored from them."""

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .actor import Actor
from .cluster import ARCHIVE_LOCATION, COMMAND_TIMEOUT_SECONDS, Cluster
from .final_reads import ShardReader
from .history import NO_REPLY, Call, History, Restore
from .ledger import SHARD_COUNT

SAMPLE_CALL_COUNT = 4000
BACKUP_LOCATION = "backups"


class BackupTaker(Actor):
    """Adds backups to one directory. A fault may fail the command, and the next one continues its work."""

    def run_step(self) -> None:
        cluster, start = self.shared.cluster, time.monotonic()
        option = self.random.choice(["", "--keep-checkpoint"])
        command = cluster.build_command(f"backup create --json --to {cluster.directory / BACKUP_LOCATION} {option}")
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
        reply = json.loads(result.stdout or "{}")
        # After a trim between two backups, the command exits with 1 for good, but its backups must still restore.
        is_complete = "backup" in reply and all("trimmed between two backups" in text for text in reply["problems"])
        status, reply = (200, reply) if is_complete else (NO_REPLY, {"error": "backup failed", "message": result.stderr})
        cluster.history.calls.append(Call("backup", 0, start, time.monotonic(), {"location": BACKUP_LOCATION}, status, reply))
        self.shared.stopped.wait(self.random.uniform(2, 10))


class ArchiveFollower(Actor):
    """Runs `backup create --follow`, and kills it at a random time. Its last backup counts from its start."""

    def run_step(self) -> None:
        cluster, start = self.shared.cluster, time.monotonic()
        command = cluster.build_command(f"backup create --follow --json --to {cluster.directory / ARCHIVE_LOCATION}")
        with (
            open(cluster.directory / "follower.log", "a") as log_file,
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_file, text=True) as process,
        ):
            self.shared.stopped.wait(self.random.uniform(5, 30))
            process.kill()
            lines = process.communicate()[0].splitlines()
        if lines:
            request = {"location": ARCHIVE_LOCATION}
            cluster.history.calls.append(Call("backup", 0, start, time.monotonic(), request, 200, json.loads(lines[-1])))


class ArchivePruner(Actor):
    """Deletes the archive's older backups beside the follower and the readers. It keeps all records."""

    def run_step(self) -> None:
        cluster = self.shared.cluster
        self.shared.stopped.wait(self.random.uniform(10, 30))
        start, request = time.monotonic(), {"location": ARCHIVE_LOCATION}
        if any(backup.request == request for backup in cluster.history.select_successes("backup")):
            command = [str(cluster.launcher), "backup", "prune", "--keep", "60s", str(cluster.directory / ARCHIVE_LOCATION)]
            result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
            status, reply = 500 if result.returncode else 200, {"message": result.stdout + result.stderr}
            cluster.history.calls.append(Call("prune", 0, start, time.monotonic(), request, status, reply))


def restore_backups(original: Cluster, random: Random) -> None:
    """Restores the last backup, an earlier one and the archive's last, each on three nodes. `original` is stopped.

    The earlier backup is the last one of the old release, or a random one if there was no upgrade.
    """
    successes = original.history.select_successes("backup")
    backups = [backup for backup in successes if backup.request["location"] == BACKUP_LOCATION]
    archived_backups = [backup for backup in successes if backup.request["location"] == ARCHIVE_LOCATION]
    if not backups:
        raise RuntimeError("no backup succeeded")
    old_backups = [backup for backup in backups[:-1] if backup.end < original.upgrade_time]
    earlier_backups = old_backups[-1:] or random.sample(backups[:-1], min(1, len(backups) - 1))
    for backup in [backups[-1], *earlier_backups, *archived_backups[-1:]]:
        source = original.directory / backup.request["location"]
        history = History(key_retention_millis=original.history.key_retention_millis)
        cluster = Cluster(original.directory / "restored", original.base_port, history, None, node_count=3)
        original.history.restores.append(Restore(backup, cluster.history))
        with cluster.run_nodes(f"--restore-from {source} --backup {backup.reply['backup']}"):
            cluster.wait_until_credited()
            read_restored_state(cluster, sample_writes(original.history, backup, random))
        shutil.rmtree(cluster.directory)


def sample_writes(history: History, backup: Call, random: Random) -> list[Call]:
    """Returns the writes nearest to the start and the end of `backup`, and random ones of any age."""
    writes = [call for call in history.calls if call.kind in ("write", "keyed_write")]
    writes.sort(key=lambda call: min(abs(call.end - backup.start), abs(call.end - backup.end)))
    return writes[:SAMPLE_CALL_COUNT] + random.choices(writes, k=SAMPLE_CALL_COUNT)


def read_restored_state(cluster: Cluster, writes: list[Call]) -> None:
    """Reads the closed shards. Then opens them, and sends each keyed write twice."""

    def read_shard(reader: ShardReader) -> None:
        for node in cluster.nodes:
            reader.read_verdicts(node, "keyed_write")
        reader.read_state(cluster.nodes[0])

    def retry_writes(reader: ShardReader) -> None:
        for node in cluster.nodes * 2:
            reader.read_key_verdicts(node, "reopened_write")

    readers = [ShardReader(cluster, shard, writes) for shard in range(SHARD_COUNT)]
    with ThreadPoolExecutor(SHARD_COUNT) as executor:
        list(executor.map(read_shard, readers))
        cluster.run_command("keys reconcile --yes --new-keys-since 2020-01-01T00:00:00Z")
        list(executor.map(retry_writes, readers))
    cluster.wait_until_credited()
