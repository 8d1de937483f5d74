# Audit lines omitted parameters

Found by a model, in an independent test of keys and credits: `audit-log-omits-parameters`. `AccessPolicy` listed the requests whose parameters it
logged, and newer ones were missing.

Parameters are now the default. A replay is logged with its record key and idempotency key, and without its payload. Test: `AccessPolicyTest`.
