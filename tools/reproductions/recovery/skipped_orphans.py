"""A recovery of the payer's shard that needs `--skip-orphans`, because the payee's shard has trimmed the orphaned credit."""
import re
import time

from script_support import require, wait_until
from server_cluster import Cluster, create_transfer, find_account

PAYER_SHARD, PAYEE_SHARD = 0, 1
PAYER, PAYEE = find_account(PAYER_SHARD, 2), find_account(PAYEE_SHARD, 2)
SUSPENSE_ACCOUNT = find_account(PAYER_SHARD, 2, 999)
FUNDING_AMOUNT, AMOUNT = 5000, 1250


def format_time(time_seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time_seconds))


class SkipCluster(Cluster):
    def __init__(self):
        super().__init__(2, 2, 1)
        self.payer_node = None

    def fund_payer(self):
        self.start_cluster()
        self.payer_node = self.find_shard_nodes()[PAYER_SHARD]
        self.post_deposit("funding", PAYER, FUNDING_AMOUNT)
        self.copy_directory(self.payer_node, "copy")

    def lose_and_skip_transfer(self, transfer):
        """Posts transfer, makes its credit an unidentified orphan, and skips it. Returns the generation of the closed shard."""
        self.post_transfer(transfer)
        self.wait_until_acknowledged(PAYER_SHARD)
        self.trim_shard(PAYEE_SHARD)
        return self.restore_and_skip()

    def restore_and_skip(self):
        """Returns the payer's shard to the copy of fund_payer, and skips its orphans. Returns the generation of the closed shard."""
        self.restore_directory(self.payer_node, "copy")
        command = ("keys", "reconcile", "--skip-orphans", "--yes")
        require(wait_until(lambda: self.run_command(*command, check=False).returncode == 0, 60), f"{command} failed for 60 s")
        self.wait_until_replayable()
        return self.call_until_ok(f"/v1/shards/{PAYER_SHARD}")["generation"]

    def send_transfer(self, transfer, is_replay=False):
        status, reply = self.call_until_answered("/v1/ledger/transfers" + ("?replay=true" if is_replay else ""), transfer)
        print(f"key={transfer['idempotencyKey']} is_replay={is_replay}: {status} {reply.get('message', reply.get('result'))}")
        return status, reply

    def accept_key_loss(self):
        """Sets acceptedKeyLossMillis to the value in the refusal of an unfunded transfer, if the release has that setting."""
        _, reply = self.send_transfer(create_transfer("probe", PAYER, PAYEE, 10 * FUNDING_AMOUNT))
        for loss_millis in re.findall(r"acceptedKeyLossMillis (\d+)", reply.get("message", "")):
            self.run_command("config", "set", "acceptedKeyLossMillis", loss_millis)
            time.sleep(1)
