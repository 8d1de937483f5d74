# A posted transfer resolved as `HISTORY_LOST`

Models found it, by independent tests of the clients and of the operators' tools. After one shard had lost history, `LedgerClient.resolve` of a transfer on another
failed with `HISTORY_LOST`, and the replay that the manual orders paid twice. A fenced client got `FENCED` in the same way.

After the verdict, the call read the transfer's record through the client's session, which refuses reads with the failure that ended it. The wait for a credit did so too.
Both now read through `withoutSession()`. The failure of an ended session names the shard that lost history, and says that the call was not sent.

The cost is one public method. `KnownVerdictTest` fails without the fix. On processes: `tools/reproductions/run resolve-of-surviving-transfer-gets-history-lost resolve-of-posted-transfer-fails-as-fenced`.
