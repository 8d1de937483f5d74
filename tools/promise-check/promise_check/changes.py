"""Clients that change a checkpoint or a setting. Their timed-out and repeated attempts must not undo later changes."""

import time
from abc import abstractmethod

from .actor import Actor, SharedState
from .history import Call, CallKind, Json


class Changer(Actor):
    """The only client that changes one value. It starts a change only after the previous one was acknowledged."""

    def __init__(self, shared: SharedState) -> None:
        super().__init__(shared)
        self._conditional_changes: list[Json] = []
        self._change: Json = {}
        self._is_acknowledged = True

    @abstractmethod
    def create_change(self, previous_change: Json) -> Json: ...

    @abstractmethod
    def read_condition(self) -> Json | None:
        """Returns the query parameters that make a change conditional, or None if their read failed."""

    @abstractmethod
    def send_change(self, kind: CallKind, change: Json) -> Call: ...

    @abstractmethod
    def read_value(self) -> Call: ...

    def run_step(self) -> None:
        time.sleep(0.2)
        if (condition := self.read_condition()) is None:
            return
        if self._is_acknowledged:
            self._change = self.create_change(self._change)
        self._conditional_changes.append(self._change | condition)
        self._is_acknowledged = self.send_change("change", self._change | condition).status == 200
        if self._is_acknowledged:
            self.send_change("repeated_change", self.choose_recent(self._conditional_changes, [2, 10]))
            self.read_value()


class CheckpointChanger(Changer):
    """Alternately saves and deletes a checkpoint on a shard that is never trimmed."""

    PATH = "/v1/shards/{shard}/consumers/{name}"

    def __init__(self, shared: SharedState, shard: int) -> None:
        super().__init__(shared)
        self._target: Json = {"shard": shard, "name": f"changer-{shard}"}

    def create_change(self, previous_change: Json) -> Json:
        if "offset" in previous_change:
            return self._target
        return self._target | {"offset": self.random.randint(0, self.shared.tail_offsets[self._target["shard"]])}

    def read_condition(self) -> Json | None:
        read = self.read_value()
        if read.status != 200:
            return None
        return {"readIndex": read.reply["readIndex"]}

    def send_change(self, kind: CallKind, change: Json) -> Call:
        query = "?readIndex={readIndex}"
        return self.send_call(kind, f"{'PUT' if 'offset' in change else 'DELETE'} {self.PATH}{query}", change)

    def read_value(self) -> Call:
        return self.send_call("checkpoint", f"GET {self.PATH}", self._target)


class SettingChanger(Changer):
    """Varies a setting within 0.4% of its default."""

    NAME = "catchUpBytesPerSecond"

    def create_change(self, previous_change: Json) -> Json:
        return {"name": self.NAME, "value": self.random.randrange(300 << 20, 301 << 20)}

    def read_condition(self) -> Json | None:
        read = self.send_call("admin", "GET /v1/cluster", {})
        return {"expectedVersion": read.reply["version"]} if read.status == 200 else None

    def send_change(self, kind: CallKind, change: Json) -> Call:
        return self.send_call(kind, "PUT /v1/config/{name}?expectedVersion={expectedVersion}", change)

    def read_value(self) -> Call:
        return self.send_call("settings", "GET /v1/config", {})


class LeaderZoneChanger(SettingChanger):
    """Moves the leaders to a random zone, or ends the preference."""

    NAME = "preferredLeaderZone"

    def run_step(self) -> None:
        if self._is_acknowledged:
            self.shared.stopped.wait(self.random.uniform(0, 30))
        super().run_step()

    def create_change(self, previous_change: Json) -> Json:
        cluster = self.shared.cluster
        return {"name": self.NAME, "value": self.random.choice(["", cluster.get_zone(self.random.choice(cluster.nodes))])}
