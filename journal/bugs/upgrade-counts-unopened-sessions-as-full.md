# Unopened sessions refused all records

A model found this, by an independent test of the new memory limits. A node with 28,000 client IDs that used `sessionsOnDemand` went from 10% to 140% of its
state limit at the upgrade, and refused every transfer. No release had it.

`StateLimit` counted the sessions that granted client IDs might still open against every threshold. They now count fully only against new client IDs, and not
against new epochs or records that add no state. Against records that add state, half of them count, up to half of the limit. Without that share, accounts and
late sessions could together reach 190% of the limit.

The node of the example then still refused new client IDs. Now only the IDs that format 4 first granted reserve sessions, which a flag in the grant records.
The cost is that older IDs can open sessions beyond the limit, as in their own release.

`ClientQuotaScenarioTest.unopenedSessionsAloneRefuseOnlyNewClientIds` and `tools/reproductions/run upgrade-counts-unopened-sessions-as-full` show it.

With `--new-client-id`, that script shows the second refusal. `SessionReservationTest` covers the flag.
