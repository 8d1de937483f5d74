# Partly open: three ways in which one caller affected others

The manual admitted these, and a model listed them as bugs.

| Bug | Fix | Cost | Test |
| --- | --- | --- | --- |
| A `consumer` could hold back all credits for 4 s, again and again | `HoldQuota`: 4 s at once and 1 s a minute, per identity, shard and node. A new hold first proposes the messages that the last one released | A consumer's backup that needs more than five attempts at its cut fails | `CallAuthorizerTest`, `BackupScenarioTest` |
| Without TLS, client IDs of random letters evaded the quota | IDs without a dot share one and a half quotas | | `StateLimitTest` |
| `probePort` showed consumer names | It shows salted hashes | Alerts from that port name no consumer | `StatusRoutesTest` |

Without TLS, a caller that puts random letters before a dot still reaches 90% of the state limit. I tried a limit on the number of identities, but it refused
many honest identities below that documented threshold too: nothing tells the two apart without a certificate.

`tools/reproductions/run dotted-client-ids-exhaust-state-limit --letters` shows that open case.

IDs with a UUID, a ULID or a number before the dot now share the quota of those without a dot, [except under TLS](dated-identities-share-client-id-quota.md). The same script without `--letters` and
`ClientQuotaScenarioTest.generatedNamesLeaveRoomForOtherIdentities` show that.
